package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.desk.BookJournal;
import org.quorate.desk.DeskService;
import org.quorate.desk.Staff;
import org.quorate.desk.StaffStore;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.election.ElectionFolder;
import org.quorate.mail.MailServer;
import org.quorate.mail.Messages;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Definition;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.store.RegisterFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "desk",
    description = "Registrar: prepare an election and run its help desk, in a browser.",
    subcommands = {DeskRunCommand.class, DeskPrepareCommand.class, DeskCommand.Serve.class},
    footer = {"%nExample:", "  quorate desk add ann --secret roll.secret"})
final class DeskCommand {
  /** Release 0.6.0 could not read the desk's file once this one has opened it. */
  private static void requireBallots(Definition definition) {
    Require.that(
        definition.makesBallots(),
        "this release has no help desk for it. " + definition.whyNoBallots());
  }

  static final class BookOptions {
    @Option(
        names = {"--secret", "--desk"},
        required = true,
        paramLabel = "FILE",
        description =
            "The registrar's private file, beside which the staff are kept. Or the folder of `desk run`.")
    private Path given;

    @Option(
        names = "--election",
        paramLabel = "DIR",
        description =
            "The election's folder, to reach the authorities that store the staff. Default: the one that the desk or a `roll` command last used.")
    private @Nullable Path election;

    interface Use {
      void of(StaffStore book) throws IOException;
    }

    /** Returns why the authorities lack the latest staff, or nothing. */
    String use(Use use) throws IOException {
      Path secret = Files.isDirectory(given) ? DeskFolder.staffIn(given) : given;
      // `desk prepare` has staff before it has a secret.
      boolean isEarly = !Files.exists(secret) && Files.exists(StaffStore.beside(secret));
      Path real = isEarly ? secret : secret.toRealPath();
      if (election != null) {
        requireBallots(ElectionFolder.readManifest(election).definition());
      } else {
        Require.that(
            isEarly || !RegisterFiles.hasEarlierFormat(real),
            secret
                + " has an earlier release's format. Give the election's folder with --election.");
      }
      Consumer<String> note = text -> System.err.println("note: " + text);
      BookJournal journal = new BookJournal(real, InstantSource.system(), note);
      Path folder = election == null ? journal.election().orElse(null) : election;
      if (!BookJournal.hasRegister(real) || folder == null) {
        useBook(real, use);
        return BookJournal.hasRegister(real) ? "give the election's folder with --election." : "";
      }
      try (Network network = Directory.open(ElectionFolder.readManifest(folder), folder)) {
        RegisterSession desk =
            RegisterSession.of(folder, real, network, Duration.ofSeconds(30), note);
        try (var _ = desk.turns()) {
          journal.use(desk);
          String trouble = journal.tryToLevel();
          useBook(real, use);
          return trouble.isEmpty() ? journal.tryToLevel() : trouble;
        }
      }
    }

    private static void useBook(Path secret, Use use) throws IOException {
      try (StaffStore book = new StaffStore(secret, InstantSource.system())) {
        use.of(book);
      }
    }

    void useAndNote(Use use) throws IOException {
      String trouble = use(use);
      if (!trouble.isEmpty()) {
        System.err.println(
            "note: the staff on this machine were not compared with the authorities'. A running desk does that once it can: "
                + trouble);
      }
    }
  }

  @Command(
      name = "add",
      description =
          "Give someone a sign-in, and print her password. Run it again for a new password. Her role and limit change only if you give them.",
      footer = {"%nExample:", "  quorate desk add olive --officer --secret roll.secret"})
  void add(
      @Parameters(paramLabel = "NAME", description = "The name that she signs in with.")
          String name,
      @Option(
              names = "--clerk",
              description = "She looks after members. Someone new is a clerk by default.")
          boolean clerk,
      @Option(names = "--officer", description = "She also sees the overview and the log.")
          boolean officer,
      @Option(
              names = "--organiser",
              description =
                  "She also manages the staff and, under `desk prepare`, the election and its codes.")
          boolean organiser,
      @Option(
              names = "--limit",
              paramLabel = "N",
              description =
                  "The most changes that she may make in 24 hours. Someone new has 200 by default.")
          @Nullable Integer limit,
      @Mixin BookOptions options)
      throws IOException {
    Require.that(!clerk || !(officer || organiser), "--clerk cannot go with another role.");
    Staff.Role role =
        organiser
            ? Staff.Role.ORGANISER
            : officer ? Staff.Role.OFFICER : clerk ? Staff.Role.CLERK : null;
    options.useAndNote(book -> addTo(book, name, role, limit));
  }

  static void addTo(
      StaffStore book, String name, Staff.@Nullable Role role, @Nullable Integer limit)
      throws IOException {
    String password = Staff.newPassword();
    Staff staff = book.add(StaffStore.COMMAND, name, password, role, limit);
    System.out.printf(
        "Name      %s%nRole      %s%nPassword  %s%n",
        staff.name(), staff.role().name().toLowerCase(Locale.ROOT), password);
    System.err.println("Give it to her alone. It cannot be shown again.");
  }

  @Command(
      name = "remove",
      description =
          "Take someone's sign-in away, at once. It exits with 1 if the authorities have not stored that.",
      footer = {"%nExample:", "  quorate desk remove ann --secret roll.secret"})
  void remove(
      @Parameters(paramLabel = "NAME", description = "Her name.") String name,
      @Mixin BookOptions options)
      throws IOException {
    String trouble = options.use(book -> book.remove(StaffStore.COMMAND, name));
    if (!trouble.isEmpty()) {
      throw new IOException(BookJournal.unstoredRemoval(trouble));
    }
  }

  @Command(
      name = "staff",
      description = "List who can sign in.",
      footer = {"%nExample:", "  quorate desk staff --secret roll.secret"})
  void staff(@Mixin BookOptions options) throws IOException {
    options.useAndNote(
        book -> {
          for (Staff one : book.staff()) {
            System.out.printf(
                "%s: %s, %d changes in 24 hours%n",
                one.name(), one.role().name().toLowerCase(Locale.ROOT), one.limit());
          }
        });
  }

  @Command(
      name = "serve",
      description = "Serve the help desk's pages until it is stopped.",
      footer = {
        "%nExample:",
        "  quorate desk serve --election election --secret roll.secret \\",
        "    --site https://vote.example.org/ --smtp smtp://mail.example.org \\",
        "    --from vote@example.org"
      })
  static final class Serve extends HelpDeskCommands.Desk {
    @Mixin private DeskOptions options;
    @Mixin private MailCommand.WordOptions words;

    @Option(
        names = "--log",
        paramLabel = "FILE",
        description =
            "The log of `mail send`, for the overview. Default: mail.sent, beside the secret.")
    private @Nullable Path log;

    @Option(
        names = "--site-folder",
        paramLabel = "DIR",
        description =
            "The voting site's folder, for notices to members. The scrutineer's report needs record/ and result/ in it.")
    private @Nullable Path siteFolder;

    @Override
    int run(RegisterSession desk) throws IOException {
      requireBallots(desk.board().manifest().definition());
      DeskService.Settings settings =
          options.settings(log == null ? secret.resolveSibling("mail.sent") : log);
      MailServer smtp = options.server.smtp();
      Messages messages = words.messages(desk.board().manifest().definition(), Messages.Kind.CODE);
      try (DeskOptions.Shutdown shutdown = new DeskOptions.Shutdown();
          StaffStore book = new StaffStore(secret.toRealPath(), desk.clock());
          DeskService service = new DeskService(book, settings, desk.clock())) {
        if (siteFolder != null) {
          Require.that(
              ElectionFolder.readManifest(siteFolder)
                  .idHex()
                  .equals(desk.board().manifest().idHex()),
              siteFolder + " holds another election's pages.");
          service.useSiteFolder(siteFolder);
        }
        service.open(desk, smtp, messages, options.site);
        if (book.staff().isEmpty()) {
          desk.warn().accept("nobody can sign in yet. Run `quorate desk add NAME`.");
        }
        shutdown.await("The help desk is at " + service.address());
        return 0;
      }
    }
  }
}
