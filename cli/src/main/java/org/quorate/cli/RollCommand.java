package org.quorate.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.quorate.election.Progress;
import org.quorate.memberlist.MemberList;
import org.quorate.registrar.issue.Registrar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "roll",
    description = "Check the member list, publish the roll, issue codes, and amend them later.",
    subcommands = {
      HelpDeskCommands.Replace.class,
      HelpDeskCommands.Add.class,
      HelpDeskCommands.Revoke.class,
      RegisterCommands.Correct.class,
      RegisterCommands.Convert.class,
      RegisterCommands.BackUp.class,
      HelpDeskCommands.Waiting.class,
      HelpDeskCommands.Voted.class,
      HelpDeskCommands.LookUp.class,
      PaperCommand.Cancelled.class,
      RepostCommand.class
    },
    footer = {"%nExample:", "  quorate roll check members.csv"})
final class RollCommand {
  static final class ListOptions {
    @Parameters(
        paramLabel = "FILE",
        description = "The member list: CSV or .xlsx, with a column of ids.")
    private Path file;

    @Mixin private ListFormat format;

    MemberList list() {
      return format.of(file);
    }
  }

  static final class ListFormat {
    @Option(
        names = "--encoding",
        paramLabel = "NAME",
        defaultValue = "UTF-8",
        description = "The list's encoding, such as windows-1252. Default: UTF-8.")
    private Charset encoding;

    @Option(
        names = "--id-column",
        paramLabel = "HEADING",
        defaultValue = "",
        description = "The heading of the ids. Default: member_id, Member No or the like.")
    private String idHeading;

    @Option(
        names = "--email-column",
        paramLabel = "HEADING",
        defaultValue = "",
        description = "The heading of the members' own addresses, if several columns hold some.")
    private String emailHeading;

    @Option(
        names = "--sheet",
        paramLabel = "NAME",
        defaultValue = "",
        description = "The sheet to read, if several have a column of ids.")
    private String sheet;

    @Option(
        names = "--keep-line",
        split = ",",
        paramLabel = "N",
        description =
            "Count these lines as members, though they look like footers or repeats. In a list of some members, also though they are hidden or have another name.")
    private Set<Long> keptLines = new HashSet<>();

    MemberList of(Path file) {
      return new MemberList(file, encoding, idHeading, emailHeading, sheet, keptLines);
    }
  }

  static final class RegistrarOptions {
    @Mixin private ListOptions members;
    @Mixin private ElectionCommand.Folder folder;

    @Option(
        names = "--secret",
        required = true,
        paramLabel = "FILE",
        description = "The private file from which all codes follow.")
    private Path secret;

    Registrar registrar() {
      return new Registrar(members.list(), folder.dir, secret, Progress.to(System.err));
    }
  }

  @Command(
      name = "check",
      description = "Count the members, or say what is wrong and on which line. Changes nothing.",
      footer = {
        "%nExamples:",
        "  quorate roll check members.csv",
        "  quorate roll check old.csv --id-column 'Card no' --encoding windows-1252",
        "  quorate roll check members.csv --section-column Region --weight-column Votes"
      })
  void check(@Mixin ListOptions members, @Mixin SectionOptions sections) throws IOException {
    sections.check(members.list());
  }

  @Command(
      name = "publish",
      description =
          "Registrar: make the secret, and the public roll in an order unrelated to the list.",
      footer = {
        "%nExample:",
        "  quorate roll publish members.csv --election election --secret roll.secret"
      })
  void publish(
      @Mixin RegistrarOptions options,
      @Option(
              names = "--registrar",
              paramLabel = "1|2",
              defaultValue = "0",
              description = "Which one you are, if the election has two registrars.")
          int number)
      throws IOException {
    Registrar.Published published = options.registrar().publishRoll(number);
    report(published.list());
    if (published.next().isPresent()) {
      System.out.println("There is no roll yet. " + published.next().get());
      return;
    }
    System.out.printf(
        "Keep %s private, since every code follows from it. Copy it only with `quorate roll backup`, which encrypts the copy.%nSend %s to every authority, for `quorate election escrow-key`.%n",
        options.secret, options.folder.dir);
  }

  @Command(
      name = "issue",
      description = "Registrar: once the manifest is signed, write the mail-merge file of codes.",
      footer = {
        "%nExample:",
        "  quorate roll issue members.csv --election election --secret roll.secret \\",
        "    --site https://vote.example.org/ --out codes.csv"
      })
  void issue(
      @Mixin RegistrarOptions options,
      @Option(
              names = "--site",
              required = true,
              paramLabel = "URL",
              description = "The voting page's address.")
          URI site,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "FILE",
              description = "The mail-merge CSV to make.")
          Path out)
      throws IOException {
    report(options.registrar().issueCodes(site, out));
    System.out.printf(
        "%s holds the only copy of the codes.%nDelete it once they are sent: whoever has a code can vote with it.%n",
        out);
    System.out.printf(
        Files.exists(options.secret)
            ? "%s now holds only the spare codes, the list, and who is where in the roll. Keep it private, for `quorate roll replace`. Make one copy with `quorate roll backup`, and delete any earlier copy once the codes are sent, since every code follows from that.%n"
            : "%s is erased.%n",
        options.secret);
  }

  static void report(MemberList.Checked list) {
    System.err.println(list.columns());
    list.warnings().forEach(warning -> System.err.println("warning: " + warning));
    System.out.println(list.members() + " members");
  }
}
