package org.quorate.desk.prepare;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.election.ElectionFolder;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.mail.CodeDeliveries;
import org.quorate.mail.MailServer;
import org.quorate.mail.Messages;
import org.quorate.mail.Messages.Kind;
import org.quorate.mail.VotingState;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.Census;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.DeskRefusal;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.issue.Links;
import org.quorate.setup.Coordinator;
import org.quorate.setup.HostCalls;
import org.quorate.setup.HostedSetUp;
import org.quorate.setup.Invitation;
import org.quorate.setup.Operator;
import org.quorate.setup.Participant;
import org.quorate.setup.electionfile.DefinitionSummary;
import org.quorate.setup.electionfile.ElectionFile;

/**
 * The organiser's and the registrar's steps, for a person at a browser. One step runs at a time,
 * but for the parties of the set-up, and nothing is edited while one runs or once the codes are
 * out. Thread-safe.
 */
public final class OrganiserSteps implements AutoCloseable {
  /** Each is the key of its words. */
  public enum Step {
    CHECK_LIST,
    MAKE_PREVIEW,
    COORDINATE,
    JOIN_AS_REGISTRAR,
    JOIN_AS_OFFICER,
    WITHDRAW,
    ISSUE_CODES,
    SEND_TRIAL,
    SEND_CODES,
    WRITE_LETTERS,
    SEND_REMINDERS,
    DELETE_CODES,
    CLOSE_EARLY,
    PUBLISH_RESULT
  }

  /** Whose letters to make. Each is the key of its words. */
  public enum LettersFor {
    THOSE_WITHOUT_EMAIL,
    THOSE_NOT_SENT,
    ALL_MEMBERS
  }

  /**
   * What only the person who starts the desk can set.
   *
   * @param address where the parties of the set-up reach this machine, if any are invited
   * @param key signs her requests to standing services, if she asks any
   * @param site the voting page's address
   * @param usual her organisations, at a desk of many votes
   */
  public record Settings(
      @Nullable String address,
      @Nullable OrganiserKey key,
      URI site,
      MailServer smtp,
      Map<Kind, List<Path>> templates,
      @Nullable UsualOrganisations usual) {
    /** For a desk of one election. */
    public Settings(
        @Nullable String address,
        @Nullable OrganiserKey key,
        URI site,
        MailServer smtp,
        Map<Kind, List<Path>> templates) {
      this(address, key, site, smtp, templates, null);
    }

    /** Such a desk serves the site itself, so it makes the codes as soon as the set-up ends. */
    public boolean isOneOfMany() {
      return usual != null;
    }
  }

  /** Opens the pages about members, given the mail that carries a code. */
  public interface HelpDeskOpener {
    RegisterSession open(Messages messages) throws IOException;
  }

  /** Makes an election file's new text. */
  public interface Edit {
    String of(String earlier) throws IOException;
  }

  private static final List<Step> OWN_PARTIES =
      List.of(Step.JOIN_AS_REGISTRAR, Step.JOIN_AS_OFFICER);

  public final OfficeFolder folder;
  public final Settings settings;
  private final HelpDeskOpener opener;
  private volatile @Nullable CodeRecords records;
  private volatile @Nullable LetterSources letters;
  private final Map<Step, DeskJob> jobs = new ConcurrentHashMap<>();
  private volatile boolean isClosing;
  private volatile String previewed = "";
  private volatile Map<String, Invitation> invitations = Map.of();
  private volatile List<HostedSetUp.Standing> standings = List.of();

  public OrganiserSteps(OfficeFolder folder, Settings settings, HelpDeskOpener opener)
      throws IOException {
    Links.requireSafe(settings.site);
    Optional.ofNullable(settings.address).ifPresent(Coordinator::requireAddress);
    this.folder = folder;
    this.settings = settings;
    this.opener = opener;
    openToMembers();
  }

  /** Its latest run since the desk started. */
  public Optional<DeskJob> job(Step step) {
    return Optional.ofNullable(jobs.get(step));
  }

  /** Lets a quick step end before its page is shown. */
  public void awaitBriefly(Step step) {
    job(step).ifPresent(job -> job.await(Duration.ofSeconds(2)));
  }

  public Optional<Step> running() {
    return Stream.of(Step.values())
        .filter(step -> job(step).filter(job -> !job.hasEnded()).isPresent())
        .findFirst();
  }

  private synchronized DeskJob start(Step step, DeskJob.Work work) {
    DeskRefusal.unless(running().isEmpty() && !isClosing, DeskRefusal.Reason.BUSY);
    return startBeside(step, work);
  }

  private DeskJob startBeside(Step step, DeskJob.Work work) {
    DeskJob job = new DeskJob(work);
    job.start();
    jobs.put(step, job);
    return job;
  }

  private void requireEditable() throws IOException {
    DeskRefusal.unless(!folder.codesAreOut(), DeskRefusal.Reason.CODES_ARE_OUT);
    DeskRefusal.unless(running().isEmpty(), DeskRefusal.Reason.BUSY);
  }

  /** The new text need only be TOML, so that unfinished work is kept. */
  public synchronized void edit(Edit edit) throws IOException {
    requireEditable();
    folder.write(edit.of(folder.text()));
    jobs.keySet().retainAll(Set.of(Step.CHECK_LIST));
    standings = List.of();
  }

  /**
   * Begins from an election file, as {@code election new --like} does, but keeps its times. The
   * headings that she has given for sections and weights stay.
   */
  public synchronized void beginFrom(Path upload) throws IOException {
    ElectionDraft draft = ElectionDraft.parse(folder.electionFile, ElectionFile.text(upload));
    draft.forgetCards();
    boolean hasList = folder.hasList();
    if (hasList) {
      draft.setColumns(
          new ColumnsEdit(ListColumns.NONE, folder.draft().columns()).over(draft.columns()));
    }
    edit(_ -> draft.text());
    if (hasList) {
      count();
    }
  }

  /**
   * Checks the upload, or else the earlier list, and puts its counts into the election file. The
   * headings are saved first, so that they outlast a check that fails or is stopped.
   */
  public synchronized DeskJob checkList(
      @Nullable Path upload, ListChoices choices, ColumnsEdit columns) throws IOException {
    requireEditable();
    ElectionDraft draft = folder.draft();
    ListColumns wanted = columns.over(draft.columns());
    if (!wanted.equals(draft.columns())) {
      draft.setColumns(wanted);
      folder.write(draft.text());
    }
    jobs.clear();
    folder.writeList(upload, upload == null ? choices.forTheFileOf(folder.choices()) : choices);
    return count();
  }

  /** Checks the list as it is. */
  public synchronized DeskJob count() throws IOException {
    MemberList list = folder.requireMembers();
    ListColumns columns = folder.draft().columns();
    jobs.clear();
    folder.noteCounted(false);
    return start(
        Step.CHECK_LIST,
        job -> {
          MemberList.Checked checked =
              list.check(job.progress()).warning(Census.unreadWeights(list, columns));
          job.say(checked.columns());
          checked.warnings().forEach(warning -> job.say("warning: " + warning));
          ElectionDraft draft = folder.draft();
          draft
              .count(Census.tables(list, columns, job.progress()))
              .forEach(note -> job.say("note: " + note));
          folder.write(draft.text());
          folder.noteCounted(true);
          DefinitionSummary.of(columns).forEach(job::say);
          job.say(
              (String.join("\n", draft.sections()) + "\n" + checked.members() + " members")
                  .strip());
        });
  }

  /**
   * Writes the ballot, the mails and the letters as members will see them.
   *
   * @param address the headings of the postal address, or none for the usual ones
   * @param deadline the one in force, once the codes are out
   */
  public synchronized DeskJob makePreview(List<String> address, Optional<Instant> deadline)
      throws IOException {
    requireSoundFile();
    var preview =
        new PreviewFolder(
            folder.electionFile,
            settings.site,
            folder.members().orElse(null),
            address,
            settings.templates,
            "",
            List.of());
    return start(
        Step.MAKE_PREVIEW,
        _ -> {
          previewed = folder.text() + deadline;
          if (deadline.isPresent()) {
            preview.writeTo(folder.preview, deadline.get());
          } else {
            preview.writeTo(folder.preview);
          }
        });
  }

  /** Whether this run of the desk has made a preview since the last edit or extension. */
  public boolean hasCurrentPreview(Optional<Instant> deadline) throws IOException {
    return job(Step.MAKE_PREVIEW)
            .filter(job -> job.view().state() == DeskJob.State.DONE)
            .isPresent()
        && previewed.equals(folder.text() + deadline);
  }

  private void requireSoundFile() throws IOException {
    Optional<String> fault = folder.faultWithList();
    if (fault.isPresent()) {
      throw new DeskRefusal(DeskRefusal.Reason.UNFINISHED, fault.get());
    }
  }

  /**
   * Coordinates the set-up, and joins it as the first registrar. Once the codes are out, it only
   * hands out the signed election.
   *
   * @param reset the parties that get new invitations
   * @param asOfficer whether it also joins as the officer, if one is invited
   */
  public synchronized DeskJob setUp(List<String> reset, boolean asOfficer) throws IOException {
    if (folder.draft().namesHosts()) {
      return askHosts();
    }
    if (folder.codesAreOut()) {
      return start(Step.COORDINATE, this::serveLateParties);
    }
    requireEditable();
    requireSoundFile();
    MemberList list = folder.requireMembers();
    String text = folder.text();
    folder.noteUnsigned();
    jobs.keySet().retainAll(Set.of(Step.CHECK_LIST, Step.MAKE_PREVIEW));
    return start(
        Step.COORDINATE,
        job -> {
          Banding.of(ElectionFile.sketch(folder.electionFile))
              .requireFit(list, list.check(job.progress()), job.progress());
          List<String> anew = new ArrayList<>(reset);
          // A roll is for one list of members, and a new roll needs a new definition.
          Definition begun = Coordinator.definitionFor(folder.coordinators).orElse(null);
          if (begun != null
              && Participant.changeOfMembers(
                      begun, folder.election, list, folder.secret, job.progress())
                  .isPresent()) {
            job.say(
                "The members have changed since the roll was made, so the set-up begins again.");
            anew.add(
                ElectionFile.sketch(folder.electionFile).registrars() == 2
                    ? "registrar 1"
                    : "registrar");
          }
          try {
            Manifest manifest =
                Coordinator.run(
                    folder.electionFile,
                    folder.coordinators,
                    coordinatorsAddress(),
                    anew,
                    job,
                    invited -> join(invited, text, list, asOfficer));
            // If all had this election already, the coordinator may end before they have asked.
            OWN_PARTIES.forEach(this::awaitBriefly);
            if (ElectionFolder.readManifest(folder.election).idHex().equals(manifest.idHex())) {
              folder.noteSigned(text);
            } else {
              folder.noteUnsigned();
            }
          } finally {
            OWN_PARTIES.forEach(party -> job(party).ifPresent(DeskJob::stop));
          }
        });
  }

  private String coordinatorsAddress() {
    if (settings.address == null) {
      throw new IllegalStateException(
          "to invite organisations that have no host, start the desk with --address.");
    }
    return settings.address;
  }

  /** Once the codes are out, it only brings the vote to the replicas that still lack it. */
  private DeskJob askHosts() throws IOException {
    OrganiserKey key = key();
    DeskRefusal.unless(running().isEmpty(), DeskRefusal.Reason.BUSY);
    requireSoundFile();
    boolean isFixed = folder.codesAreOut();
    String text = folder.text();
    var papers =
        new HostedSetUp.Papers(
            folder.electionFile,
            folder.election,
            folder.requireMembers(),
            folder.secret,
            folder.officerKeys,
            isFixed);
    if (!isFixed) {
      folder.noteUnsigned();
      jobs.keySet().retainAll(Set.of(Step.CHECK_LIST, Step.MAKE_PREVIEW));
    }
    folder.noteAsking(settings.isOneOfMany());
    return start(
        Step.COORDINATE,
        job -> {
          try {
            var _ =
                HostedSetUp.run(
                    papers,
                    key,
                    isFixed ? keeping(job) : job,
                    now -> standings = now,
                    _ -> folder.noteSigned(text));
            if (settings.isOneOfMany()) {
              issueCodes(job);
            }
          } finally {
            // A stop has done its work, and would only cut the write short.
            var _ = Thread.interrupted();
            if (!isClosing) {
              folder.noteAsking(false);
            }
          }
        });
  }

  private OrganiserKey key() {
    if (settings.key == null) {
      throw new IllegalStateException("to ask hosts, start the desk with --organiser-key.");
    }
    return settings.key;
  }

  /** Whether hosts may hold a request that has not been set up. */
  public boolean canWithdraw() throws IOException {
    return !folder.codesAreOut() && HostedSetUp.canWithdraw(folder.election);
  }

  /** Stops asking the organisations, and has them drop the request. */
  public synchronized DeskJob withdraw() throws IOException {
    OrganiserKey key = key();
    stopAsking();
    requireEditable();
    jobs.remove(Step.COORDINATE);
    standings = List.of();
    return start(
        Step.WITHDRAW,
        _ -> {
          List<HostCalls.Reply> replies = HostedSetUp.withdraw(folder.election, key);
          standings =
              replies.stream()
                  .map(one -> new HostedSetUp.Standing(one.organisation().name(), one.words()))
                  .toList();
          if (replies.stream().anyMatch(one -> one.state() == HostCalls.State.UNKNOWN)) {
            throw new DeskJob.PartlyDone(
                "some organisations have not heard. Withdraw again later, or ask anew.");
          }
        });
  }

  private void stopAsking() {
    if (running().equals(Optional.of(Step.COORDINATE))) {
      stop(Duration.ofSeconds(10));
    }
  }

  /** Whether it can still be given her usual organisations, and has others. */
  public boolean hasOtherHosts() throws IOException {
    UsualOrganisations usual = settings.usual;
    return usual != null
        && usual.areEnough()
        && !folder.codesAreOut()
        && !folder.draft().hasSeated(usual.all());
  }

  /** Stops asking, and puts her usual organisations in place of the vote's. */
  public synchronized void seatUsual() throws IOException {
    DeskRefusal.unless(hasOtherHosts(), DeskRefusal.Reason.CHANGED_MEANWHILE);
    stopAsking();
    ElectionDraft draft = folder.draft();
    draft.seat(Objects.requireNonNull(settings.usual).all());
    edit(_ -> draft.text());
  }

  /** Where each host stood in the latest set-up since the desk started. */
  public List<HostedSetUp.Standing> standings() {
    return standings;
  }

  /** One who never agrees to replace the signed election. */
  private static Operator keeping(DeskJob job) {
    return new Operator() {
      @Override
      public void say(String text) {
        job.say(text);
      }

      @Override
      public void confirm(String toReplaceIt) {
        throw new IllegalStateException(
            "election.toml is no longer that of the signed election. Put it back first.");
      }
    };
  }

  /** A replica need not sign, so the codes can be out before it has the election. */
  private void serveLateParties(DeskJob job) throws IOException, InterruptedException {
    var _ =
        Coordinator.run(
            folder.electionFile,
            folder.coordinators,
            coordinatorsAddress(),
            List.of(),
            keeping(job),
            invited -> invitations = invited);
  }

  private void join(
      Map<String, Invitation> invited, String text, MemberList list, boolean asOfficer) {
    invitations = invited;
    Invitation registrars =
        invited.values().stream()
            .filter(one -> one.role().equals(Invitation.REGISTRAR))
            .findFirst()
            .orElseThrow();
    startBeside(
        Step.JOIN_AS_REGISTRAR,
        job -> {
          Participant.joinAsRegistrar(registrars, folder.election, list, folder.secret, job);
          folder.noteSigned(text);
        });
    Invitation officers = invited.get("officer");
    if (asOfficer && officers != null) {
      // The same person confirms the definition as the registrar, so she is not asked twice.
      startBeside(
          Step.JOIN_AS_OFFICER,
          _ ->
              Participant.join(
                  officers, folder.resolve("officer"), folder.officerKeys, Operator.AGREEING));
    }
  }

  /** By party, those of the latest set-up since the desk started. */
  public Map<String, Invitation> invitations() {
    return invitations;
  }

  private SignedElection signed() throws IOException {
    return new SignedElection(
        folder,
        settings,
        folder.manifest().orElseThrow(() -> new DeskRefusal(DeskRefusal.Reason.NOT_SET_UP)),
        records);
  }

  public synchronized DeskJob issueCodes() throws IOException {
    var _ = signed();
    return start(Step.ISSUE_CODES, this::issueCodes);
  }

  private void issueCodes(DeskJob job) throws IOException {
    if (!folder.codesAreOut()) {
      signed().issueCodes(job);
    }
    openToMembers();
  }

  private void openToMembers() throws IOException {
    if (records == null && folder.codesAreOut()) {
      signed().writeSiteOnce();
      records = new CodeRecords(folder, opener.open(signed().messages(Kind.CODE)));
    }
  }

  public DeskJob sendTrial(String address) {
    return start(Step.SEND_TRIAL, job -> signed().sendTrial(address, job));
  }

  public DeskJob sendCodes(int perSecond) {
    return start(Step.SEND_CODES, job -> signed().sendCodes(perSecond, job));
  }

  public DeskJob sendReminders(int perSecond, int round) {
    return start(Step.SEND_REMINDERS, job -> signed().sendReminders(perSecond, round, job));
  }

  public DeskJob writeLetters(LettersFor whom, List<String> address) {
    return start(
        Step.WRITE_LETTERS,
        job -> {
          letters = null;
          letters = signed().writeLetters(whom, address, job);
        });
  }

  /** Whether this run of the desk has made letters, and nothing in them has changed since. */
  public boolean hasCurrentLetters(Instant deadline) throws IOException {
    LetterSources made = letters;
    return made != null && made.areUnchanged(deadline);
  }

  /** Call it once the organiser has been given this whole file of the current letters. */
  public void noteLettersOpened(String file) throws IOException {
    LetterSources made = letters;
    if (made != null) {
      made.noteOpened(file);
    }
  }

  /** Empty until the codes are out. */
  public Optional<CodeDeliveries> deliveries(VotingState voting) throws IOException {
    CodeRecords open = records;
    return open == null ? Optional.empty() : Optional.of(open.deliveries(voting));
  }

  /** The reminder that comes next, or that was stopped before its end. */
  public int nextRound() throws IOException {
    CodeRecords open = records;
    return open == null ? 1 : open.nextRound();
  }

  /** Fills a new vote's folder from this one. */
  public NextVote next() {
    CodeRecords open = records;
    return new NextVote(folder, open == null ? null : open.desk);
  }

  public DeskJob deleteCodes() {
    return start(Step.DELETE_CODES, job -> signed().deleteCodes(job));
  }

  public DeskJob closeEarly() {
    return start(Step.CLOSE_EARLY, job -> signed().closeEarly(job));
  }

  /** At a desk of many, once voting {@code hasClosed}, it waits some minutes for the count. */
  public DeskJob publishResult(boolean hasClosed) {
    boolean waits = hasClosed && settings.isOneOfMany();
    return start(Step.PUBLISH_RESULT, job -> signed().publishResult(waits, job));
  }

  /** Withdraws any request, and lets no more steps start, so that the folder can be deleted. */
  public synchronized void retire() throws IOException {
    DeskRefusal.unless(
        !folder.codesAreOut() || folder.hasResult(), DeskRefusal.Reason.CODES_ARE_OUT);
    DeskRefusal.unless(running().isEmpty(), DeskRefusal.Reason.BUSY);
    if (canWithdraw()) {
      var _ = HostedSetUp.withdraw(folder.election, key());
    }
    isClosing = true;
  }

  /** Every step can be stopped at any time, and goes on when it is started again. */
  public void stop(Duration patience) {
    jobs.values().forEach(DeskJob::stop);
    jobs.values().forEach(job -> job.await(patience));
  }

  @Override
  public void close() {
    isClosing = true;
    stop(Duration.ofSeconds(20));
  }
}
