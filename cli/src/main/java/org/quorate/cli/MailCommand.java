package org.quorate.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.mail.CodeDeliveries;
import org.quorate.mail.Letters;
import org.quorate.mail.MailMerge;
import org.quorate.mail.MailReport;
import org.quorate.mail.MailServer;
import org.quorate.mail.Mailing;
import org.quorate.mail.Mailing.Resend;
import org.quorate.mail.Messages;
import org.quorate.mail.Messages.Kind;
import org.quorate.mail.SentCodes;
import org.quorate.mail.SentLog;
import org.quorate.mail.VotingWatch;
import org.quorate.memberlist.MemberList;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.CorrectedAddresses;
import org.quorate.registrar.RegisterSession;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "mail",
    description = "Registrar: get codes and reminders to the members, by e-mail or on paper.",
    footer = {
      "%nExamples:",
      "  quorate mail send codes.csv --election election \\",
      "    --smtp smtp://mail.example.org --from vote@example.org --trial me@example.org",
      "  quorate mail letters codes.csv --election election --out letters"
    })
final class MailCommand {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(250);

  interface Work<T> {
    T on(MailMerge merge) throws IOException;
  }

  static final class WordOptions {
    @Mixin private ExplanationOptions about;

    @Option(
        names = "--template",
        paramLabel = "FILE",
        description =
            "Your words in one language, named for it, as in cy.txt. Repeat it for each. Default: built-in English, and model-translated French, German, Spanish and Welsh.")
    private List<Path> templates = new ArrayList<>();

    @Option(
        names = "--language",
        paramLabel = "TAG",
        description =
            "For members whose row names no language that has words. Default: the first template's, or the election's first.")
    private String language = "";

    Messages messages(Definition definition, Kind kind) throws IOException {
      Messages messages =
          new Messages(definition, about.read(definition), kind, templates, language);
      if (!about.isGiven()) {
        System.err.println(
            "note: for the election's description, link and contact, give --election-file.");
      }
      return messages;
    }
  }

  static final class MergeOptions {
    @Mixin private RollCommand.ListOptions members;
    @Mixin private ElectionCommand.Folder folder;
    @Mixin private WordOptions words;

    @Option(
        names = "--only",
        paramLabel = "FILE",
        description = "Only for the members in this list, whose first heading is member_id.")
    private @Nullable Path only;

    @Option(
        names = "--member",
        paramLabel = "ID",
        description = "Only for this member. Repeat it for more.")
    private List<String> ids = new ArrayList<>();

    @Option(
        names = "--registrar",
        paramLabel = "N",
        description = "1 or 2: whose codes these are, if there are two and the file does not say.")
    private @Nullable Integer registrar;

    @Option(
        names = "--secret",
        paramLabel = "FILE",
        description =
            "The registrar's file, so that no code goes to an address that has been corrected. Default: roll.secret, beside the list.")
    private @Nullable Path secret;

    // Lets a machine without the registrar's file send codes. Off, since a code can then go to an
    // address that has been corrected. Give it only for a file that `roll correct --codes` has just
    // brought up to date, while nobody corrects another. See journal/bugs/B741.md.
    @Option(
        names = "--ignore-corrections",
        description = "Do without the registrar's file. A code may then go to an old address.")
    private boolean ignoreCorrections;

    @Option(
        names = "--log",
        paramLabel = "FILE",
        description =
            "The log of what was mailed. Letters go into letters.sent, beside it. Default: mail.sent, beside the list.")
    private @Nullable Path log;

    private Path log() {
      return log == null ? members.list().file().resolveSibling("mail.sent") : log;
    }

    private Path registerFile() {
      return secret == null ? members.list().file().resolveSibling("roll.secret") : secret;
    }

    private Path register() {
      Path file = registerFile();
      if (!Files.exists(file)) {
        throw new IllegalArgumentException(
            "there is no %s, which says whose addresses have been corrected. Name the registrar's file with --secret. If this machine cannot have it, give --ignore-corrections."
                .formatted(file));
      }
      return file;
    }

    private boolean canTellWhoHasACode(Manifest manifest) throws IOException {
      return Files.exists(registerFile()) && SentCodes.in(log(), manifest).knowsEveryone();
    }

    boolean isForSome() {
      return only != null || !ids.isEmpty();
    }

    /**
     * Does the work on a merge that is not checked yet, while the board and the register are
     * watched.
     *
     * @param codes the files of codes for reminders' links
     */
    <T> T with(Kind kind, List<Path> codes, Work<T> work) throws IOException {
      Manifest manifest = ElectionFolder.readManifest(folder.dir);
      Definition definition = manifest.definition();
      // Release 0.6.0 could not read the log of mails afterwards.
      Require.that(definition.makesBallots(), "nothing was sent. " + definition.whyNoBallots());
      Messages messages = words.messages(definition, kind);
      try (Network network = Directory.open(manifest, folder.dir);
          VotingWatch watch =
              VotingWatch.start(new BoardQuery(manifest, network), MailCommand::warn)) {
        MemberList list = members.list();
        MailMerge merge = new MailMerge(list, manifest, messages, watch);
        if (only != null) {
          MemberList some =
              new MemberList(only, list.encoding(), "", "", list.sheet(), list.keptLines());
          merge.restrictTo(ids, some, text -> System.err.println("note: " + text));
        } else if (isForSome()) {
          merge.restrictTo(ids);
        }
        if (registrar != null) {
          merge.useRegistrar(registrar);
        }
        if (!codes.isEmpty()) {
          merge.useCodes(codes);
        }
        if ((merge.hasCodes() || !codes.isEmpty() || canTellWhoHasACode(manifest))
            && definition.registrars() > 0
            && !ignoreCorrections) {
          merge.follow(
              new CorrectedAddresses(
                  RegisterSession.of(
                      folder.dir, register(), network, Duration.ZERO, MailCommand::warn)));
        }
        return work.on(merge);
      }
    }
  }

  static final class AddressOptions {
    @Option(
        names = "--address",
        split = ",",
        paramLabel = "HEADING",
        description =
            "The postal address's columns, line by line, as in 'Street,Postcode+Town'. Default: those with the usual headings.")
    List<String> lines = new ArrayList<>();
  }

  private static void warn(String warning) {
    System.err.println("warning: " + warning);
  }

  private static MailMerge checked(MailMerge merge) throws IOException {
    merge.requireAddressChecks();
    merge.check(Progress.to(System.err)).forEach(MailCommand::warn);
    return merge;
  }

  static final class ServerOptions {
    @Option(
        names = "--smtp",
        required = true,
        paramLabel = "URL",
        description =
            "smtp://host:587, with STARTTLS unless it is this machine, or smtps://host:465.")
    private URI server;

    @Option(
        names = "--from",
        required = true,
        paramLabel = "ADDRESS",
        description = "The sender, as in 'Our Society <vote@example.org>'.")
    private String from;

    @Option(
        names = "--reply-to",
        paramLabel = "ADDRESS",
        description = "Where members' replies go. Default: to the sender.")
    private @Nullable String replyTo;

    @Option(names = "--user", paramLabel = "NAME", description = "The login at the server.")
    private @Nullable String user;

    @Option(
        names = "--password-file",
        paramLabel = "FILE",
        description = "A file that holds its password.")
    private @Nullable Path passwordFile;

    @Option(
        names = "--token-file",
        paramLabel = "FILE",
        description =
            "A file that holds its OAuth 2 access token, for XOAUTH2. Each new connection reads it again.")
    private @Nullable Path tokenFile;

    MailServer smtp() throws IOException {
      Path secret = tokenFile == null ? passwordFile : tokenFile;
      if ((user == null) != (secret == null) || (tokenFile != null && passwordFile != null)) {
        throw new IllegalArgumentException(
            "--user goes with either --password-file or --token-file.");
      }
      return new MailServer(
          server,
          from,
          replyTo,
          user == null || secret == null
              ? null
              : new MailServer.Login(user, secret, tokenFile != null));
    }
  }

  static final class SendOptions {
    @Mixin private MergeOptions merge;

    @Mixin private ServerOptions server;

    @Option(
        names = "--trial",
        paramLabel = "ADDRESS",
        description = "Send only a sample of each template, with no real code, to this address.")
    private @Nullable String trial;

    @Option(
        names = "--rate",
        paramLabel = "N",
        description = "The most messages a second. Default: 10.")
    private double rate = 10;

    @Option(
        names = "--connections",
        paramLabel = "N",
        description = "Connections at once. Default: 4.")
    private int connections = 4;

    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description = "How long to wait for a server that defers everything. Default: 300.")
    private int seconds = 300;

    // Reaches members whose message may have been lost in a crash or with a connection. That gain
    // was not measured. Off, since they may get it twice. Give it when a run lists messages as
    // unknown, and a second copy is better than none. See journal/sending-mail.md.
    @Option(
        names = "--resend-unknown",
        description = "Also send the messages that may have gone already.")
    private boolean resendUnknown;

    private Path list() {
      return merge.members.list().file();
    }

    int send(Kind kind, int round, boolean again, @Nullable URI site, List<Path> codes)
        throws IOException {
      if (again && !merge.isForSome()) {
        throw new IllegalArgumentException(
            "with --again, say to whom: --member ID or --only FILE.");
      }
      MailServer smtp = server.smtp();
      Resend resend = again ? Resend.ALL : resendUnknown ? Resend.UNKNOWN : Resend.NONE;
      var settings =
          new Mailing.Settings(
              rate, connections, round, resend, FIRST_PAUSE, Duration.ofSeconds(seconds));
      return merge.with(
          kind,
          codes,
          members -> {
            if (site != null) {
              members.useSite(site);
            } else if (!members.hasCodes()) {
              SentLog.siteIn(merge.log()).map(URI::create).ifPresent(members::useSite);
            }
            if (kind == Kind.REMINDER) {
              CodeDeliveries deliveries = members.deliveries(merge.log()).orElse(null);
              if (deliveries != null) {
                deliveries.applyTo(members);
              }
            }
            Mailing mailing = new Mailing(checked(members), smtp, settings);
            if (trial != null) {
              System.out.printf(
                  "Sent %d to %s, and none to any member.%n", mailing.trial(trial), trial);
              return 0;
            }
            // Reminders from the file of codes must not touch its own list of failures.
            boolean apart = kind == Kind.REMINDER && members.hasCodes();
            MailReport report = run(mailing, apart ? "-reminders-failed.csv" : "-failed.csv");
            if (kind == Kind.REMINDER && report.sent() == 0 && report.sentBefore() > 0) {
              System.out.printf(
                  "These members have had reminder %d. For another, give --round %d.%n",
                  round, round + 1L);
            }
            return report.isComplete() ? 0 : 1;
          });
    }

    private MailReport run(Mailing mailing, String suffix) throws IOException {
      String stem = String.valueOf(list().getFileName()).replaceFirst("\\.\\w+$", "");
      CompletableFuture<Boolean> ended = new CompletableFuture<>();
      // After Ctrl-C the messages under way get their answers, so that none is left unknown.
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    mailing.stop("interrupted.");
                    ended.completeOnTimeout(false, 30, TimeUnit.SECONDS).join();
                  }));
      try {
        MailReport report =
            mailing.send(
                merge.log(),
                list().resolveSibling(stem + suffix),
                Progress.to(System.err),
                System.err::println);
        System.out.println(report.write(list()));
        return report;
      } finally {
        ended.complete(true);
      }
    }
  }

  @Command(
      name = "send",
      description =
          "Mail each member her code, from the file that `roll issue` wrote. Run it again to go on: nobody gets a message twice.",
      footer = {
        "%nExample:",
        "  quorate mail send codes.csv --election election \\",
        "    --smtp smtp://mail.example.org --user vote --password-file password.txt \\",
        "    --from vote@example.org --template en.txt --template cy.txt"
      })
  int send(
      @Mixin SendOptions options,
      @Option(
              names = "--again",
              description = "With --member or --only: send the same code once more.")
          boolean again)
      throws IOException {
    return options.send(Kind.CODE, 1, again, null, List.of());
  }

  @Command(
      name = "remind",
      description = "Mail a reminder to each member in a list. It needs no codes.",
      footer = {
        "%nExample:",
        "  quorate mail remind waiting.csv --election election \\",
        "    --smtp smtp://mail.example.org --from vote@example.org"
      })
  int remind(
      @Mixin SendOptions options,
      @Option(
              names = "--round",
              paramLabel = "N",
              defaultValue = "1",
              description = "2 for a second reminder, and so on. Default: 1.")
          int round,
      @Option(
              names = "--site",
              paramLabel = "URL",
              description = "The voting page. Default: the one that `mail send` noted in the log.")
          @Nullable URI site,
      @Option(
              names = "--codes",
              paramLabel = "FILE",
              description =
                  "A file of codes, so that each reminder has her own link. Repeat it for more.")
          @Nullable List<Path> codes)
      throws IOException {
    return options.send(Kind.REMINDER, round, false, site, codes == null ? List.of() : codes);
  }

  @Command(
      name = "letters",
      description =
          "Write letters to print, with a QR code, for the members with no e-mail address.",
      footer = {"%nExample:", "  quorate mail letters codes.csv --election election --out letters"})
  void letters(
      @Mixin MergeOptions options,
      @Option(names = "--all", description = "For every member.") boolean all,
      @Mixin AddressOptions address,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "DIR",
              description = "The folder to make.")
          Path out)
      throws IOException {
    ElectionFolder.requireOutside(options.folder.dir, out);
    var _ =
        options.with(
            Kind.LETTER,
            List.of(),
            merge -> {
              List<SentCodes.Code> letters = new ArrayList<>();
              System.out.println(
                  Letters.write(
                      checked(merge),
                      all || options.isForSome(),
                      address.lines,
                      out,
                      Progress.to(System.err),
                      letters::add));
              try {
                SentCodes.noteLetters(
                    SentCodes.lettersBeside(options.log()), merge.manifest, letters);
              } catch (IOException e) {
                warn(
                    "these letters were not noted, so reminders may leave their members out: " + e);
              }
              CodeDeliveries deliveries = merge.deliveries(options.log()).orElse(null);
              if (deliveries != null && merge.hasEveryCode()) {
                deliveries.describeLackingLetters().ifPresent(System.out::println);
              }
              return letters;
            });
  }
}
