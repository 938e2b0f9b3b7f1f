package org.quorate.registrar.changes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.base.SecretDraft;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.DisplayText;
import org.quorate.election.HexFields;
import org.quorate.election.Progress;
import org.quorate.memberlist.Csv;
import org.quorate.memberlist.Headings;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.issue.AddressCheck;
import org.quorate.registrar.issue.CodesFile;
import org.quorate.registrar.migration.SecondCodes;
import org.quorate.registrar.search.Lookalikes;
import org.quorate.registrar.store.Register;

/**
 * Corrects members' names and addresses, and leaves them their codes. It needs the authorities, and
 * no board. The register is written first and then the file of codes, so the same command finishes
 * after a kill.
 *
 * @param codes a file of codes whose rows are to follow the register
 */
public record Corrector(RegisterSession desk, @Nullable Path codes) {
  /** What the register has for a code. One of release 0.3.0 has no postal addresses. */
  private record Known(String email, @Nullable String postalWords) {
    static Known of(MemberRow member) {
      Details details = member.details();
      return new Known(
          member.email(), details.postalHeadings().isEmpty() ? null : details.postalWords());
    }

    String check(String code, Details row) {
      return AddressCheck.ofEmail(code, email)
          + AddressCheck.ofPostal(code, postalWords == null ? row.postalWords() : postalWords);
    }
  }

  /**
   * Corrects nobody, but brings a file of codes up to the register, or gives it any checks that it
   * lacks.
   */
  public List<MemberRow> run() throws IOException {
    return desk.using(register -> run(register, List.of()));
  }

  /**
   * The same for a file that has its checks, which it leaves alone if nobody was ever corrected.
   */
  public void catchUp() throws IOException {
    try (Register register = desk.open()) {
      if (!register.journal().corrected().isEmpty()) {
        var _ = run(register, List.of());
      }
    }
  }

  /** Returns her as she now is. */
  public List<MemberRow> run(MemberRow member) throws IOException {
    return desk.using(register -> run(register, List.of(member)));
  }

  /** The same for a late member whom the journal has lost, and who holds this spare. */
  public List<MemberRow> run(MemberRow member, int spare) throws IOException {
    Require.that(codes == null, "give --codes in another run than --spare.");
    return desk.amending(
        register -> {
          CredentialStates states = desk.catchUp(register).states();
          new BoardOnlyChanges(register, states).name(member, spare);
          return run(register, List.of(member));
        });
  }

  public List<MemberRow> run(MemberList list) throws IOException {
    return desk.using(
        register -> {
          LaterList later = new LaterList(list, desk.warn());
          later.requireSameMembers(register::nameOf);
          return run(register, later.members(register));
        });
  }

  private List<MemberRow> run(Register register, List<MemberRow> asked) throws IOException {
    List<MemberRow> corrected = new ArrayList<>();
    List<MemberRow> addressed = new ArrayList<>();
    List<String> notes = new ArrayList<>();

    for (MemberRow one : asked) {
      IdChange.requireCurrent(register, one.id());
      MemberRow earlier = register.correctable(one.id());
      corrected.add(one.over(earlier, register.banding));
      register.requireSameBand(corrected.getLast());
      if (register.journal().wasChangedElsewhere(one.id())
          ? one.givesTheAddressOf(earlier)
          : one.givesAnAddress()) {
        addressed.add(one);
      }
      notes.addAll(corrected.getLast().changesFrom(earlier));
      MemberRow mailbox = earlier.withEmail(corrected.getLast().email());
      for (MemberRow other :
          new Lookalikes(register).atHerNewAddress(earlier, mailbox, List.of())) {
        notes.add(
            "%s now shares an e-mail address with the member %s, so both codes go to it."
                .formatted(DisplayText.quoted(one.id()), DisplayText.quoted(other.id())));
      }
    }
    try (SecretDraft draft = codes == null ? null : SecretDraft.open(codes.toRealPath())) {
      if (codes != null && draft != null) {
        rewrite(codes, draft, corrected, register);
      }
      if (!corrected.isEmpty()) {
        register.file.atOnce(
            () -> {
              register.correct(corrected);
              register.settle(addressed);
            });
      }
      if (codes != null && draft != null) {
        HexFields.scrub(codes.toRealPath(), draft::commit);
      }
    }
    notes.forEach(desk.warn());
    SecondCodes.twinsIn(register).forEach(desk.warn());
    return corrected;
  }

  /** A row is known by its code, since a spreadsheet may have changed its id. */
  private void rewrite(Path file, SecretDraft draft, List<MemberRow> members, Register register)
      throws IOException {
    Require.that(CodesFile.isOne(file), file + " is no file of codes.");
    Map<Integer, MemberRow> byCode = new HashMap<>();
    members.forEach(member -> byCode.put(member.index(), member));
    Set<MemberRow> missing = new LinkedHashSet<>(members);
    MemberList list = MemberList.of(file);
    List<String> headings = list.headings();
    Details blank = Details.blank(headings);
    for (MemberRow member : members) {
      for (String heading : member.details().postalHeadings()) {
        Require.that(
            blank.indexOf(heading) >= 0,
            "%s has no column %s. Add it.".formatted(file, DisplayText.quoted(heading)));
      }
    }
    boolean unchecked = blank.indexOf(AddressCheck.HEADING) < 0;
    Map<Integer, Known> known = new HashMap<>();
    List<String> written = new ArrayList<>(headings);
    if (unchecked) {
      // The checks come from the register, so the mailer refuses a row that was edited earlier.
      register.forEachMember(member -> known.put(member.index(), Known.of(member)));
      members.forEach(member -> known.put(member.index(), Known.of(member)));
      written.add(AddressCheck.HEADING);
    } else {
      // Earlier corrections, such as the help desk's, may not have reached this file. A file
      // without checks is left as it is, since its own address may be the newer one.
      register.correctedByIndex().forEach(byCode::putIfAbsent);
    }
    Csv out = new Csv(draft.stream(), Csv.Reader.MAILER, written.toArray(String[]::new));
    list.forEach(
        "",
        Progress.NONE,
        row -> {
          String code = row.cell(CodesFile.CODE_COLUMN);
          int index = Credential.parse(desk.board().manifest(), code).member();
          MemberRow hers = byCode.get(index);
          missing.remove(hers);
          List<String> cells = new ArrayList<>();
          for (int c = 0; c < headings.size(); c++) {
            String old = DisplayText.fromCell(row.cell(c));
            cells.add(hers == null ? old : cell(hers, headings.get(c), old));
          }
          Details now = new Details(headings, cells);
          if (unchecked) {
            // A code that nobody holds has been revoked, and its row can do no harm.
            cells.add(
                known
                    .getOrDefault(index, new Known(DisplayText.fromCell(row.email()), null))
                    .check(code, now));
          } else if (hers != null) {
            cells.set(blank.indexOf(AddressCheck.HEADING), Known.of(hers).check(code, now));
          }
          out.row(cells.toArray());
        });
    out.flush();
    Require.that(
        missing.isEmpty(),
        "%s does not hold the present code of %s. Nothing was changed."
            .formatted(file, DisplayText.quoted(missing.stream().map(MemberRow::id).toList())));
  }

  private static String cell(MemberRow member, String heading, String old) {
    return switch (Headings.key(heading)) {
      case "name" -> member.name();
      case "email" -> CodesFile.addressCell(member.email());
      default -> member.details().indexOf(heading) < 0 ? old : member.details().get(heading);
    };
  }
}
