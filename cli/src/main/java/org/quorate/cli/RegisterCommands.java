package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.desk.CommandLog;
import org.quorate.election.Passphrase;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.Corrector;
import org.quorate.registrar.changes.ListConverter;
import org.quorate.registrar.store.RegisterBackup;
import org.quorate.registrar.store.RegisterFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code roll} commands that work on the registrar's file alone, and need no board. */
final class RegisterCommands {
  private RegisterCommands() {}

  @Command(
      name = "correct",
      description = "Registrar: correct a member's name or address. She keeps her code.",
      footer = {
        "%nIf her code may have reached someone else, use `quorate roll replace` instead.",
        "%nExample:",
        "  quorate roll correct 0042 --email ada@example.org --codes codes.csv \\",
        "    --election election --secret roll.secret"
      })
  static final class Correct extends HelpDeskCommands.Desk {
    @Parameters(arity = "0..1", paramLabel = "ID", description = "The member's id.")
    private @Nullable String id;

    @Option(
        names = "--list",
        paramLabel = "FILE",
        description = "All those to correct, in place of one id. Its first heading is member_id.")
    private @Nullable Path list;

    @Option(
        names = "--codes",
        paramLabel = "FILE",
        description =
            "A file of codes in which to correct her row too, for `quorate mail`. With no member, it brings the file up to earlier corrections, or adds the checks that an older one lacks.")
    private @Nullable Path codes;

    @Option(
        names = "--spare",
        paramLabel = "N",
        description =
            "If the journal has lost this late member: the spare that she holds. The other registrar's `roll lookup` shows it. This needs the board.")
    private @Nullable Integer spare;

    @Mixin private RollCommand.ListFormat format;
    @Mixin private HelpDeskCommands.Particulars given;

    @Override
    int run(RegisterSession desk) throws IOException {
      List<MemberRow> done;
      try (CommandLog log = CommandLog.correcting(desk, id == null ? "" : id)) {
        done = log.around(() -> correct(new Corrector(desk, codes)));
        log.done(done);
      }
      done.forEach(member -> System.out.println(member.describe()));
      if (codes != null) {
        System.out.println(codes + " now has checks of the addresses in your file.");
      }
      System.out.println("Members corrected: " + done.size() + ".");
      return 0;
    }

    private List<MemberRow> correct(Corrector corrector) throws IOException {
      if (spare != null) {
        if (id == null || list != null) {
          throw new IllegalArgumentException("--spare is for one member. Give her id.");
        }
        return corrector.run(given.of(id), spare);
      }
      if (id == null && list == null && codes != null) {
        given.requireNone();
        return corrector.run();
      }
      if (id != null && list == null) {
        return corrector.run(given.of(id));
      }
      if (id != null || list == null) {
        throw new IllegalArgumentException("give either a member's id or --list FILE.");
      }
      given.requireNone();
      return corrector.run(format.of(list));
    }
  }

  @Command(
      name = "convert",
      description =
          "Registrar: turn any spreadsheet into a list for --list or --only, and show whom it names. Changes nothing.",
      footer = {
        "%nIt reads only the columns that you name, and needs --id-column.",
        "%nExample:",
        "  quorate roll convert calls.xlsx --id-column 'Card no' --email-column 'New email' \\",
        "    --election election --secret roll.secret --out list.csv"
      })
  static final class Convert extends HelpDeskCommands.MakesList {
    @Mixin private RollCommand.ListOptions members;

    @Option(names = "--name-column", paramLabel = "HEADING", description = "The names' heading.")
    private String name = "";

    @Option(
        names = "--column",
        paramLabel = "ROLL=FILE",
        description = "A heading of the roll and the file's for it, as in 'Town=New town'.")
    private Map<String, String> columns = new LinkedHashMap<>();

    @Override
    int run(RegisterSession desk) throws IOException {
      int known =
          new ListConverter(members.list(), name, columns).write(desk, out, System.out::println);
      System.out.printf("On the roll: %d. If these are the people you mean, use %s.%n", known, out);
      return 0;
    }
  }

  @Command(
      name = "backup",
      description =
          "Registrar: make an encrypted copy of your file, even while the help desk runs.",
      footer = {
        "%nIt asks for a new passphrase, unless the file has one. One copy after `roll issue` is",
        "enough: it gets all later changes from the authorities.",
        "%nExample:",
        "  quorate roll backup --secret roll.secret --out /media/safe/roll.secret"
      })
  static final class BackUp implements Callable<Integer> {
    @Option(
        names = "--secret",
        required = true,
        paramLabel = "FILE",
        description = "The registrar's private file.")
    private Path secret;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "FILE",
        description = "The copy to make. It overwrites only an earlier backup of the same file.")
    private Path out;

    @Override
    public Integer call() throws IOException {
      RegisterBackup.make(
          secret, out, Passphrase::choose, text -> System.err.println("note: " + text));
      System.out.printf(
          "Copied to %s, under a passphrase. Keep the two apart. %s%n",
          out,
          RegisterFiles.isRegister(secret)
              ? "If you ever use the copy, it gets all later changes from the authorities."
              : "Make another once the codes are issued, and delete this one once they are sent.");
      return 0;
    }
  }
}
