package org.quorate.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.client.reading.BoardQuery;
import org.quorate.client.reading.Directory;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.SmallFile;
import org.quorate.net.Network;
import org.quorate.organiser.MemberList;
import org.quorate.organiser.mail.Letters;
import org.quorate.organiser.mail.MailDeadline;
import org.quorate.organiser.mail.MailMerge;
import org.quorate.organiser.mail.MailReport;
import org.quorate.organiser.mail.MailServer;
import org.quorate.organiser.mail.Mailing;
import org.quorate.protocol.Manifest;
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
  private static final int MAX_PASSWORD_BYTES = 4096;

  static final class MergeOptions {
    @Mixin private RollCommand.ListOptions members;
    @Mixin private ElectionCommand.Folder folder;

    @Option(
        names = "--template",
        paramLabel = "FILE",
        description =
            "The words in one language, named for it, as in cy.txt. Repeat it for each; the first is the default. Default: built-in English.")
    private List<Path> templates = new ArrayList<>();

    @Option(
        names = "--only",
        paramLabel = "FILE",
        description = "Only for the members in this list.")
    private @Nullable Path only;

    MailMerge checked(MailMerge.Kind kind) throws IOException {
      Consumer<String> warn = warning -> System.err.println("warning: " + warning);
      Manifest manifest = ElectionFolder.readManifest(folder.dir);
      Instant deadline;
      try (Network network = Directory.open(manifest, folder.dir)) {
        deadline = MailDeadline.ask(new BoardQuery(manifest, network), warn);
      }
      MailMerge merge = new MailMerge(members.list(), manifest, deadline, kind, templates);
      if (only != null) {
        merge.restrictTo(MemberList.of(only));
      }
      merge.check(Progress.to(System.err)).forEach(warn);
      return merge;
    }
  }

  static final class SendOptions {
    @Mixin private MergeOptions merge;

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

    @Option(names = "--user", paramLabel = "NAME", description = "The login at the server.")
    private @Nullable String user;

    @Option(
        names = "--password-file",
        paramLabel = "FILE",
        description = "A file that holds its password.")
    private @Nullable Path passwordFile;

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
        names = "--resend-unknown",
        description = "Also send the messages that may have gone already.")
    private boolean resendUnknown;

    @Option(
        names = "--log",
        paramLabel = "FILE",
        description = "The log of what was sent. Default: mail.sent, beside the list.")
    private @Nullable Path log;

    int send(MailMerge.Kind kind, int round) throws IOException {
      if ((user == null) != (passwordFile == null)) {
        throw new IllegalArgumentException("--user and --password-file go together.");
      }
      String password =
          passwordFile == null
              ? null
              : SmallFile.readText(passwordFile, MAX_PASSWORD_BYTES).lines().findFirst().orElse("");
      MailServer smtp = new MailServer(server, from, user, password);
      var settings =
          new Mailing.Settings(rate, connections, round, resendUnknown, Duration.ofSeconds(2));
      Mailing mailing = new Mailing(merge.checked(kind), smtp, settings);
      if (trial != null) {
        System.out.printf("Sent %d to %s, and none to any member.%n", mailing.trial(trial), trial);
        return 0;
      }
      Path list = merge.members.list().file();
      CompletableFuture<Boolean> ended = new CompletableFuture<>();
      // After Ctrl-C the messages under way get their answers, so that none is left unknown.
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    mailing.stop("interrupted");
                    ended.completeOnTimeout(false, 30, TimeUnit.SECONDS).join();
                  }));
      try {
        MailReport report =
            mailing.send(
                log == null ? list.resolveSibling("mail.sent") : log, Progress.to(System.err));
        String stem = String.valueOf(list.getFileName()).replaceFirst("\\.\\w+$", "");
        System.out.println(report.write(list.resolveSibling(stem + "-failed.csv")));
        return report.isComplete() ? 0 : 1;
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
  int send(@Mixin SendOptions options) throws IOException {
    return options.send(MailMerge.Kind.CODE, 1);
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
          int round)
      throws IOException {
    return options.send(MailMerge.Kind.REMINDER, round);
  }

  @Command(
      name = "letters",
      description =
          "Write letters to print, with a QR code, for the members with no e-mail address.",
      footer = {"%nExample:", "  quorate mail letters codes.csv --election election --out letters"})
  void letters(
      @Mixin MergeOptions options,
      @Option(names = "--all", description = "For every member.") boolean all,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "DIR",
              description = "The folder to make.")
          Path out)
      throws IOException {
    ElectionFolder.requireOutside(options.folder.dir, out);
    int count =
        Letters.write(
            options.checked(MailMerge.Kind.LETTER),
            all || options.only != null,
            out,
            Progress.to(System.err));
    System.out.println(
        count == 0
            ? "No member needs a letter."
            : "%d letters are in %s. Print them from a browser, and then delete them: they hold codes."
                .formatted(count, out));
  }
}
