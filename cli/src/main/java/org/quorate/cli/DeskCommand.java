package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.organiser.desk.BookBackup;
import org.quorate.organiser.desk.DeskBook;
import org.quorate.organiser.desk.DeskService;
import org.quorate.organiser.desk.Staff;
import org.quorate.organiser.mail.MailServer;
import org.quorate.organiser.mail.Messages;
import org.quorate.organiser.registrar.HelpDesk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "desk",
    description = "Registrar: prepare an election and run its help desk, in a browser.",
    subcommands = {DeskPrepareCommand.class, DeskCommand.Serve.class},
    footer = {"%nExample:", "  quorate desk add ann --secret roll.secret"})
final class DeskCommand {
  static final class BookOptions {
    @Option(
        names = "--secret",
        required = true,
        paramLabel = "FILE",
        description = "The registrar's private file. The staff are kept beside it.")
    private Path secret;

    interface Use {
      void of(DeskBook book) throws IOException;
    }

    void use(Use use) throws IOException {
      // `desk prepare` has staff before it has a secret.
      boolean isEarly = !Files.exists(secret) && Files.exists(DeskBook.beside(secret));
      Path real = isEarly ? secret : secret.toRealPath();
      BookBackup backup =
          new BookBackup(real, InstantSource.system(), text -> System.err.println("note: " + text));
      backup.level();
      try (DeskBook book = new DeskBook(real, InstantSource.system())) {
        use.of(book);
      }
      backup.level();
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
    options.use(book -> addTo(book, name, role, limit));
  }

  static void addTo(DeskBook book, String name, Staff.@Nullable Role role, @Nullable Integer limit)
      throws IOException {
    String password = Staff.newPassword();
    Staff staff = book.add(DeskBook.COMMAND, name, password, role, limit);
    System.out.printf(
        "Name      %s%nRole      %s%nPassword  %s%n",
        staff.name(), staff.role().name().toLowerCase(Locale.ROOT), password);
    System.err.println("Give it to her alone. It cannot be shown again.");
  }

  @Command(
      name = "remove",
      description = "Take someone's sign-in away, at once.",
      footer = {"%nExample:", "  quorate desk remove ann --secret roll.secret"})
  void remove(
      @Parameters(paramLabel = "NAME", description = "Her name.") String name,
      @Mixin BookOptions options)
      throws IOException {
    options.use(book -> book.remove(DeskBook.COMMAND, name));
  }

  @Command(
      name = "staff",
      description = "List who can sign in.",
      footer = {"%nExample:", "  quorate desk staff --secret roll.secret"})
  void staff(@Mixin BookOptions options) throws IOException {
    options.use(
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

    @Override
    int run(HelpDesk desk) throws IOException {
      DeskService.Settings settings =
          options.settings(log == null ? secret.resolveSibling("mail.sent") : log);
      MailServer smtp = options.server.smtp();
      Messages messages = words.messages(desk.board().manifest().definition(), Messages.Kind.CODE);
      try (DeskOptions.Shutdown shutdown = new DeskOptions.Shutdown();
          DeskBook book = new DeskBook(secret.toRealPath(), desk.clock());
          DeskService service = new DeskService(book, settings, desk.clock())) {
        service.open(desk, smtp, messages, options.site);
        if (book.staff().isEmpty()) {
          desk.warn().accept("nobody can sign in yet. Run `quorate desk add NAME`.");
        }
        shutdown.await(service);
        return 0;
      }
    }
  }
}
