package org.quorate.desk.prepare;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.Mirror;
import org.quorate.audit.MirroredResult;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.closing.ClosingOrder;
import org.quorate.boardclient.reading.ForkException;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.ElectionFolder;
import org.quorate.election.OfficerKeyring;
import org.quorate.mail.CodeDeliveries;
import org.quorate.mail.CodeDeliveries.Route;
import org.quorate.mail.Letters;
import org.quorate.mail.MailMerge;
import org.quorate.mail.MailReport;
import org.quorate.mail.Mailing;
import org.quorate.mail.Messages;
import org.quorate.mail.Messages.Kind;
import org.quorate.mail.VotingWatch;
import org.quorate.memberlist.MemberList;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.operations.WaitForMembers;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.changes.Corrector;
import org.quorate.registrar.issue.Registrar;
import org.quorate.results.ElectionResult;
import org.quorate.results.ResultFiles;
import org.quorate.setup.Backup;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.voter.site.Explanations;
import org.quorate.voter.site.Site;

/** The {@link OrganiserSteps} after the set-up. Each does what its command does. */
record SignedElection(
    OfficeFolder folder,
    OrganiserSteps.Settings settings,
    Manifest manifest,
    @Nullable CodeRecords records) {
  /** Authorities wait for one that is down before they count. */
  private static final Duration COUNTING = Duration.ofMinutes(2);

  private interface MergeWork {
    void on(MailMerge merge) throws IOException;
  }

  private List<Explanations> explanations() throws IOException {
    return ElectionFile.explanations(folder.electionFile, manifest.definition());
  }

  Messages messages(Kind kind) throws IOException {
    return new Messages(
        manifest.definition(),
        explanations(),
        kind,
        settings.templates().getOrDefault(kind, List.of()),
        "");
  }

  void issueCodes(DeskJob job) throws IOException {
    var registrar =
        new Registrar(folder.requireMembers(), folder.election, folder.secret, job.progress());
    job.say(registrar.issueCodes(settings.site(), folder.codes).members() + " codes made.");
  }

  /** The manifest goes last, so a site that has it is whole. */
  void writeSiteOnce() throws IOException {
    String last = "manifest";
    if (Files.exists(folder.site.resolve(last))) {
      Require.that(
          ElectionFolder.readManifest(folder.site).idHex().equals(manifest.idHex()),
          folder.site + " holds another election's pages. Give --site-folder a new folder.");
      return;
    }
    Map<String, byte[]> files = Site.direct(manifest, List.of(), explanations()).files();
    for (String name :
        files.keySet().stream().sorted(Comparator.comparing(last::equals)).toList()) {
      PendingFile.replace(folder.site.resolve(name), requireNonNull(files.get(name)));
    }
  }

  private void merge(Kind kind, DeskJob job, MergeWork work) throws IOException {
    new Corrector(withCodes().desk, folder.codes).catchUp();
    merge(folder.codes, kind, job, MailMerge::requireAddressChecks, work);
  }

  private CodeRecords open() {
    if (records == null) {
      throw new IllegalStateException("the codes have not been made yet.");
    }
    return records;
  }

  private CodeRecords withCodes() {
    if (!Files.exists(folder.codes)) {
      throw new IllegalStateException("there is no file of codes.");
    }
    return open();
  }

  private void merge(Path list, Kind kind, DeskJob job, MergeWork setUp, MergeWork work)
      throws IOException {
    try (VotingWatch watch = VotingWatch.start(open().desk.board(), job::say)) {
      MailMerge merge = new MailMerge(MemberList.of(list), manifest, messages(kind), watch);
      merge.follow(open().register);
      setUp.on(merge);
      merge.check(job.progress()).forEach(job::say);
      work.on(merge);
    }
  }

  private Mailing mailing(MailMerge merge, int perSecond, int round) {
    return new Mailing(
        merge,
        settings.smtp(),
        new Mailing.Settings(
            perSecond,
            4,
            round,
            Mailing.Resend.NONE,
            Duration.ofMillis(250),
            Duration.ofMinutes(5)));
  }

  void sendTrial(String address, DeskJob job) throws IOException {
    merge(
        Kind.CODE,
        job,
        merge ->
            job.say(
                "Sent %d to %s, and none to any member."
                    .formatted(mailing(merge, 1, 1).trial(address), address)));
  }

  void sendCodes(int perSecond, DeskJob job) throws IOException {
    merge(
        Kind.CODE,
        job,
        merge -> {
          MailReport report = send(mailing(merge, perSecond, 1), "codes-failed.csv", job);
          if (!report.isComplete()
              && open().deliveries(merge.state()).count(CodeDeliveries.Route.NOT_SENT) == 0) {
            job.say("Those members have had their codes by other means, so no letter is needed.");
          } else {
            requireComplete(report);
          }
        });
  }

  /** The register says who is waiting. The file of codes lacks late members and new codes. */
  void sendReminders(int perSecond, int round, DeskJob job) throws IOException {
    Messages words = messages(Kind.REMINDER);
    Path waiting = folder.uploads.resolve("waiting.csv");
    MergeWork setUp =
        merge -> {
          merge.useSite(settings.site());
          merge.skipVoters();
          open().deliveries(merge.state()).applyTo(merge);
          if (words.asksFor("link") || words.asksFor("code")) {
            merge.useCodes(Stream.of(folder.codes).filter(Files::exists).toList());
          }
        };
    MergeWork remind =
        merge -> {
          MailReport report =
              send(mailing(merge, perSecond, round), "codes-reminders-failed.csv", job);
          requireComplete(report);
          Require.that(
              report.sent() > 0,
              report.sentBefore() > 0
                  ? "nothing was sent, since everyone has had reminder %d. For another, send reminder %d."
                      .formatted(round, open().nextRound())
                  : "nothing was sent: no member who waits has both an e-mail address and a code. Send the codes or print the letters first.");
        };
    try {
      if (open().desk.saveWaitingToMerge(waiting) == 0) {
        job.say("Every member has voted.");
        return;
      }
      merge(waiting, Kind.REMINDER, job, setUp, remind);
    } finally {
      PendingFile.delete(waiting);
    }
  }

  private MailReport send(Mailing mailing, String failures, DeskJob job) throws IOException {
    // The messages under way get their answers, so that none is left unknown.
    job.stopBy(() -> mailing.stop("stopped at the desk."));
    MailReport report =
        mailing.send(folder.sentLog, folder.resolve(failures), job.progress(), job::say);
    job.say(report.write(folder.codes));
    return report;
  }

  private static void requireComplete(MailReport report) {
    if (!report.isComplete()) {
      String why = "some members were not reached.";
      throw report.sent() > 0 ? new DeskJob.PartlyDone(why) : new IllegalStateException(why);
    }
  }

  LetterSources writeLetters(OrganiserSteps.LettersFor whom, List<String> address, DeskJob job)
      throws IOException {
    LetterSources sources = new LetterSources(folder, manifest, withCodes().register);
    merge(
        Kind.LETTER,
        job,
        merge -> {
          CodeDeliveries deliveries = open().deliveries(merge.state());
          if (whom == OrganiserSteps.LettersFor.THOSE_NOT_SENT) {
            merge.restrictTo(deliveries.codes(Route.NOT_SENT));
          }
          deleteLetters();
          sources.deadline = merge.state().deadline();
          boolean anyAddress = whom != OrganiserSteps.LettersFor.THOSE_WITHOUT_EMAIL;
          job.say(
              Letters.write(
                  merge, anyAddress, address, folder.letters, job.progress(), sources::add));
          deliveries.describeLackingLetters().ifPresent(job::say);
        });
    return sources;
  }

  private void deleteLetters() throws IOException {
    PathUtils.deleteDirectory(PendingFile.createFolder(folder.letters));
  }

  /** No other copy of a code exists until it is sent, and the spares are too few to replace all. */
  void deleteCodes(DeskJob job) throws IOException {
    try (VotingWatch watch = VotingWatch.start(open().desk.board(), _ -> {})) {
      Optional<String> notSent =
          watch.get().closed() || folder.hasResult() || !Files.exists(folder.codes)
              ? Optional.empty()
              : open().deliveries(watch.get()).describeNotSent();
      if (notSent.isPresent()) {
        job.say(notSent.get());
        throw new IllegalStateException(
            "nothing was deleted. Send these members their codes first, or make their letters and open each file.");
      }
    }
    deleteLetters();
    PendingFile.delete(folder.codes);
  }

  void closeEarly(DeskJob job) throws IOException, InterruptedException {
    OfficerKeyring officer = OfficerKeyring.read(folder.officerKeys);
    Backup.requireOfficer(manifest.definition(), officer);
    try (Network network = Directory.open(manifest, folder.election)) {
      WaitForMembers.of(manifest, network, job::say).await(Duration.ofMinutes(5));
      long position =
          new ClosingOrder(manifest, officer.signing(), network)
              .post(Duration.ofMinutes(1), job::say);
      job.say("Closed: the close entry is at log position " + position + ".");
    }
  }

  /** If it {@code waits}, it outlasts the grace period and the authorities' count. */
  void publishResult(boolean waits, DeskJob job) throws IOException, InterruptedException {
    Duration patience = waits ? manifest.definition().grace().plus(COUNTING) : Duration.ZERO;
    long end = System.nanoTime() + patience.toNanos();
    Path copy = folder.site.resolve("record");
    Optional<String> id = Optional.of(manifest.idHex());
    try (Directory network = Directory.open(HttpNetwork.client(4), manifest, folder.election)) {
      network.askBoard();
      try (PublicRecord board = PublicRecord.replicas(manifest.definition(), network)) {
        Mirror mirror = Mirror.open(board, copy, id, job.progress()).withResult();
        try {
          var _ = mirror.update();
          for (int look = 0;
              !Files.exists(copy.resolve(MirroredResult.NAME)) && System.nanoTime() - end < 0;
              look++) {
            if (look == 0) {
              job.say("Waiting for the grace period to end, and for the authorities to count.");
            }
            Thread.sleep(Duration.ofSeconds(2));
            var _ = mirror.update();
          }
        } catch (ForkException e) {
          throw new IllegalStateException(mirror.describe(e), e);
        }
        mirror.warning().ifPresent(job::say);
      }
    } catch (IOException e) {
      // Paper counts and recounts often come after the nodes are switched off.
      if (!Files.exists(copy.resolve(MirroredResult.NAME))) {
        throw e;
      }
      job.say(
          "The board cannot be read, so the site's copy of the record is used: " + e.getMessage());
    }
    try (PublicRecord record = PublicRecord.folder(copy)) {
      ElectionResult result = ElectionResult.audit(record, id, job.progress());
      ResultFiles.write(
          result,
          explanations().getFirst().printStyle(),
          settings.site(),
          folder.site.resolve("result"));
      job.say(ResultFiles.text(result));
    }
  }
}
