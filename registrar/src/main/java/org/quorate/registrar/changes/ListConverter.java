package org.quorate.registrar.changes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.base.SecretDraft;
import org.quorate.election.DisplayText;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.Csv;
import org.quorate.memberlist.Headings;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.store.Register;

/**
 * Makes a {@link LaterList} from any spreadsheet. It reads only the columns that it is told to, and
 * changes nothing.
 *
 * @param list names the ids' column, and that of new e-mail addresses if it has one
 * @param nameHeading empty if no names are wanted
 * @param columns by a heading of the roll, the file's column for it
 */
public record ListConverter(MemberList list, String nameHeading, Map<String, String> columns) {
  /** Shows a line for each row, and returns how many of their ids are on the roll. */
  public int write(RegisterSession desk, Path out, Consumer<String> show) throws IOException {
    Require.that(!list.idHeading().isEmpty(), "name the ids' column with --id-column.");
    ElectionFolder.requireOutside(desk.election(), out);
    MemberList source = list.later();
    List<String> headings = source.headings();
    int name = column(headings, nameHeading);
    int email = column(headings, list.emailHeading());
    List<Integer> others = columns.values().stream().map(one -> column(headings, one)).toList();
    var picked =
        new Details.Columns(
            List.copyOf(columns.keySet()),
            others,
            Banding.of(desk.board().manifest().definition()).columns());
    source.check(Progress.NONE).warnings().forEach(desk.warn());
    List<String> unread = new ArrayList<>(headings);
    Stream.concat(Stream.of(column(headings, list.idHeading()), name, email), others.stream())
        .filter(column -> column >= 0)
        .forEach(column -> unread.remove(headings.get(column)));
    if (!unread.isEmpty()) {
      desk.warn().accept("these columns are left out: " + DisplayText.quoted(unread) + ".");
    }
    int[] known = {0};
    List<String> lines = new ArrayList<>();
    try (Register register = desk.open();
        SecretDraft file = SecretDraft.open(out)) {
      String[] own =
          Stream.concat(LaterList.FIXED.stream(), columns.keySet().stream()).toArray(String[]::new);
      Csv csv = new Csv(file.stream(), Csv.Reader.SPREADSHEET, own);
      source.forEach(
          "",
          Progress.NONE,
          row -> {
            Details cells = picked.apply(row);
            var asked =
                new MemberRow(Amendment.NONE, row.id(), row.cell(name), row.cell(email), "", cells);
            known[0] += register.find(row.id()).isPresent() ? 1 : 0;
            lines.add("line " + row.line() + ": " + match(asked, register));
            csv.row(
                Stream.concat(
                        Stream.of(asked.id(), asked.name(), asked.email()), cells.cells().stream())
                    .toArray());
          });
      csv.flush();
      file.commitNew();
    }
    lines.forEach(show);
    return known[0];
  }

  private static String match(MemberRow asked, Register register) {
    MemberRow found = register.find(asked.id()).orElse(null);
    if (found == null) {
      return asked.over(register.newcomer(asked.id()), register.banding).describe()
          + " is not on the roll."
          + RegisterSession.didYouMean(register, asked.id());
    }
    return found.describe()
        + asked.over(found, register.banding).changesFrom(found).stream()
            .map(change -> "\n  " + change)
            .collect(Collectors.joining());
  }

  /** The one column under this heading, or -1 for no heading. */
  private int column(List<String> headings, String heading) {
    if (heading.isEmpty()) {
      return -1;
    }
    List<Integer> columns = Headings.named(heading, headings);
    int count = columns.size();
    Require.that(
        count == 1,
        "%s has %d columns headed %s. Its headings are %s."
            .formatted(
                list.file(), count, DisplayText.quoted(heading), DisplayText.quoted(headings)));
    return columns.getFirst();
  }
}
