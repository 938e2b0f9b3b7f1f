package org.quorate.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.desk.CommandLog;
import org.quorate.election.ElectionFolder;
import org.quorate.net.Network;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.VoterList;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.Amender.Action;
import org.quorate.registrar.changes.Amender.Permit;
import org.quorate.registrar.changes.NewCodesFile;
import org.quorate.registrar.issue.Links;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code roll} commands for when the codes are out. */
final class HelpDeskCommands {
  private static final String AGAIN =
      "%nIf it is interrupted, run it again: she never has two good codes.";

  static final int AWAITS_SECOND = 3;

  private HelpDeskCommands() {}

  abstract static class Desk implements Callable<Integer> {
    @Mixin ElectionCommand.Folder folder;

    @Option(
        names = "--secret",
        required = true,
        paramLabel = "FILE",
        description = "The registrar's private file, as `roll issue` left it.")
    Path secret;

    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        defaultValue = "30",
        description = "How long to wait for the board, or for another command. Default: 30.")
    private int seconds;

    abstract int run(RegisterSession desk) throws IOException;

    @Override
    public Integer call() throws IOException {
      try (Network network = Directory.open(ElectionFolder.readManifest(folder.dir), folder.dir)) {
        Duration patience = Duration.ofSeconds(seconds);
        RegisterSession desk =
            RegisterSession.of(
                folder.dir, secret, network, patience, text -> System.err.println("note: " + text));
        try (var _ = desk.turns()) {
          return run(desk);
        }
      }
    }
  }

  /** One that only reads, and so can go by a copy of the record. */
  abstract static class Reads extends Desk {
    @Option(
        names = "--record",
        paramLabel = "DIR_OR_URL",
        description = "A copy of the finished record, to go by in place of the board.")
    private @Nullable String record;

    abstract int read(RegisterSession desk) throws IOException;

    @Override
    int run(RegisterSession desk) throws IOException {
      return read(
          record == null
              ? desk
              : desk.by(CredentialStates.inRecord(record, desk.board().manifest())));
    }
  }

  abstract static class MakesList extends Desk {
    @Option(
        names = "--out",
        required = true,
        paramLabel = "FILE",
        description = "The list to make.")
    Path out;
  }

  /** What is typed about one member. */
  static final class Particulars {
    @Option(names = "--name", paramLabel = "TEXT", description = "Her name.")
    private String name = "";

    @Option(
        names = "--email",
        paramLabel = "ADDRESS",
        description = "Her e-mail address, or `none`.")
    private String email = "";

    @Option(
        names = "--column",
        paramLabel = "HEADING=TEXT",
        description = "Her cell in another of the list's columns, such as Street or Language.")
    private Map<String, String> cells = new LinkedHashMap<>();

    MemberRow of(String id) {
      return MemberRow.named(id, name, email).with(cells);
    }

    void requireNone() {
      if (!name.isEmpty() || !email.isEmpty() || !cells.isEmpty()) {
        throw new IllegalArgumentException(
            "--name, --email and --column are for one member. Put them in the list.");
      }
    }
  }

  abstract static class Amend extends Desk {
    @Parameters(arity = "0..1", paramLabel = "ID", description = "The member's id.")
    private @Nullable String id;

    @Option(
        names = "--list",
        paramLabel = "FILE",
        description = "All those to amend, in place of one id. Its first heading is member_id.")
    private @Nullable Path list;

    @Mixin private RollCommand.ListFormat format;

    @Option(
        names = "--request",
        paramLabel = "FILE",
        description = "With two registrars: the file that the first writes, and the second signs.")
    private @Nullable Path request;

    Amender amender(RegisterSession desk, Action action, Permit permit) {
      return new Amender(desk, action, permit, request);
    }

    @Nullable String newId() {
      return null;
    }

    boolean isList() {
      return list != null;
    }

    Amender.Report amend(
        RegisterSession desk, Amender amender, Particulars given, Amender.Delivery delivery)
        throws IOException {
      try (CommandLog log = CommandLog.amending(desk, amender.action(), id == null ? "" : id)) {
        Amender.Report report = log.around(() -> amend(amender, given, delivery));
        log.ended(report);
        return report;
      }
    }

    private Amender.Report amend(Amender amender, Particulars given, Amender.Delivery delivery)
        throws IOException {
      String newId = newId();
      if (newId != null) {
        if (id == null || list != null) {
          throw new IllegalArgumentException(
              "--new-id is for one member. Give her present id too.");
        }
        return amender.rename(id, given.of(newId), delivery);
      }
      if (id != null && list == null) {
        return amender.run(List.of(given.of(id)), delivery);
      }
      if (id != null || list == null) {
        throw new IllegalArgumentException("give either a member's id or --list FILE.");
      }
      given.requireNone();
      return amender.run(format.of(list), delivery);
    }

    int report(String done, Amender.Report report) {
      report.refusals().forEach(refusal -> System.err.println("quorate: " + refusal));
      report.done().forEach(member -> System.err.println(member.describe()));
      if (!report.requested().isEmpty()) {
        report.requested().forEach(System.err::println);
        System.err.printf(
            "Nothing has changed yet. Give %s to the second registrar, who runs this command with it."
                + " Then run it again.%n",
            request);
        return AWAITS_SECOND;
      }
      System.err.printf(
          "%s: %d. Spare codes left: %d.%n", done, report.done().size(), report.sparesLeft());
      return report.refusals().isEmpty() ? 0 : 1;
    }
  }

  abstract static class GiveCodes extends Amend {
    @Option(
        names = "--site",
        required = true,
        paramLabel = "URL",
        description = "The voting page's address.")
    private URI site;

    @Option(
        names = "--out",
        paramLabel = "FILE",
        description = "The mail-merge CSV to make, in place of printing. Needed with --list.")
    private @Nullable Path out;

    @Mixin private Particulars given;

    Amender.Report give(RegisterSession desk, Amender amender) throws IOException {
      Links links = new Links(site, desk.board().manifest().definition().wordings());
      if (out != null) {
        ElectionFolder.requireOutside(folder.dir, out);
        return amend(desk, amender, given, NewCodesFile.at(out, links));
      }
      if (isList()) {
        throw new IllegalArgumentException("with --list, name the file for the codes with --out.");
      }
      return amend(desk, amender, given, codes -> print(codes, links));
    }

    private static void print(List<Amender.NewCode> codes, Links links) throws IOException {
      for (Amender.NewCode fresh : codes) {
        System.out.println("Code  " + fresh.code());
        System.out.println("Link  " + links.to(fresh.code(), fresh.holder().language()));
      }
      if (System.out.checkError()) {
        throw new IOException("the code could not be printed. Run this again to get it.");
      }
    }
  }

  @Command(
      name = "replace",
      description = "Registrar: revoke a member's code and print a new one, unless she has voted.",
      footer = {
        AGAIN,
        "%nExample:",
        "  quorate roll replace 0042 --election election --secret roll.secret \\",
        "    --site https://vote.example.org/"
      })
  static final class Replace extends GiveCodes {
    @Option(
        names = "--new-id",
        paramLabel = "ID",
        description = "Her id from now on. Use this, and never `revoke` and `add`, to change one.")
    private @Nullable String newId;

    @Option(
        names = "--move",
        description =
            "Let --column or the list change her section or weight. If that is refused, she keeps her code.")
    private boolean move;

    @Option(
        names = "--cancel-letters",
        description =
            "Her letter was lost or stolen: no envelope of her earlier letters will count.")
    private boolean cancel;

    @Override
    Amender.Report give(RegisterSession desk, Amender amender) throws IOException {
      Amender.Report report = super.give(desk, amender);
      if (!report.done().isEmpty()
          && !cancel
          && desk.board().manifest().definition().paperVoting().isPresent()) {
        System.err.println(
            "note: the envelope of her earlier letter still counts, unless she votes online or posts a newer one, or that letter says otherwise. To cancel a lost or stolen letter, run this with --cancel-letters."
                + (move
                    ? " If the move changes her questions, or whether she is counted in public, it no longer counts: tell her to vote again."
                    : ""));
      }
      return report;
    }

    @Override
    @Nullable String newId() {
      return newId;
    }

    @Override
    int run(RegisterSession desk) throws IOException {
      Permit permit = (move ? Permit.MOVE : Permit.NONE).cancellingIf(cancel);
      return report("Codes replaced", give(desk, amender(desk, Action.REPLACE, permit)));
    }
  }

  @Command(
      name = "add",
      description = "Registrar: give a spare code to a member who was left off the list.",
      footer = {
        AGAIN,
        "%nExample:",
        "  quorate roll add --list late.csv --election election --secret roll.secret \\",
        "    --site https://vote.example.org/ --out late-codes.csv"
      })
  static final class Add extends GiveCodes {
    @Option(
        names = "--another-person",
        description =
            "Add her although a member has her name, her address or a like id, as 7 is like 007, or the journal has lost changes.")
    private boolean anotherPerson;

    @Override
    int run(RegisterSession desk) throws IOException {
      Permit permit = anotherPerson ? Permit.ANOTHER_PERSON : Permit.NONE;
      return report("Members added", give(desk, amender(desk, Action.ADD, permit)));
    }
  }

  @Command(
      name = "revoke",
      description = "Registrar: take a member off the roll, unless she has voted.",
      footer = {
        "%nTo change her id, section or weight, use `quorate roll replace` instead.",
        "%nExample:",
        "  quorate roll revoke 0042 --election election --secret roll.secret"
      })
  static final class Revoke extends Amend {
    @Override
    int run(RegisterSession desk) throws IOException {
      Amender amender = amender(desk, Action.REVOKE, Permit.NONE);
      return report("Codes revoked", amend(desk, amender, new Particulars(), _ -> {}));
    }
  }

  @Command(
      name = "waiting",
      description = "Registrar: print the current members who have not voted, as CSV.",
      footer = {
        "%nExample:",
        "  quorate roll waiting --election election --secret roll.secret > remind.csv"
      })
  static final class Waiting extends Reads {
    @Option(
        names = "--out",
        paramLabel = "FILE",
        description = "A file to make, for a spreadsheet, in place of printing.")
    private @Nullable Path out;

    @Override
    int read(RegisterSession desk) throws IOException {
      int count = out == null ? desk.printWaiting(System.out) : desk.saveWaiting(out);
      if (System.out.checkError()) {
        throw new IOException("the list could not be written whole.");
      }
      System.err.println("Members who have not voted: " + count + ".");
      return 0;
    }
  }

  @Command(
      name = "voted",
      description = "Registrar: make the private list of who has voted online, as CSV.",
      footer = {
        "%nWith --record it needs no node. It exits with 1 if it cannot name every voter.",
        "%nExample:",
        "  quorate roll voted --election election --secret roll.secret --record record \\",
        "    --out voted.csv"
      })
  static final class Voted extends Reads {
    @Option(
        names = "--out",
        required = true,
        paramLabel = "FILE",
        description = "The list to make.")
    private Path out;

    @Override
    int read(RegisterSession desk) throws IOException {
      VoterList.Count count = VoterList.save(desk, out);
      System.out.println("Members who have voted: " + count.listed() + ".");
      count.requireWhole();
      return 0;
    }
  }

  @Command(
      name = "lookup",
      description =
          "Registrar: find a member by id, name or address, and say whether she has voted.",
      footer = {
        "%nExamples:",
        "  quorate roll lookup 0042 --election election --secret roll.secret",
        "  quorate roll lookup smith pear lane --election election --secret roll.secret"
      })
  static final class LookUp extends Reads {
    @Parameters(
        arity = "1..*",
        paramLabel = "WORDS",
        description = "Her id, her e-mail address, or words of her name and postal address.")
    private List<String> words;

    @Override
    int read(RegisterSession desk) throws IOException {
      desk.lookUp(String.join(" ", words)).forEach(System.out::println);
      return 0;
    }
  }
}
