package org.quorate.memberlist;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import org.quorate.election.Progress;

/** A CSV file that someone has filled in, and saved in a spreadsheet or an editor. */
public final class FilledSheet {
  /** A row that is not blank. */
  public record Row(long line, List<String> cells) {}

  private FilledSheet() {}

  /**
   * The rows below the one with these headings, each with a cell for each. Titles may stand above
   * it, and so may Excel's line {@code sep=}.
   */
  public static List<Row> read(Path file, List<String> headings) throws IOException {
    for (RowSource reading : CsvRows.readings(file, UTF_8)) {
      for (RowSource.Cells header : reading.top()) {
        List<List<Integer>> named =
            headings.stream().map(one -> Headings.named(one, header.texts())).toList();
        if (named.stream().allMatch(columns -> columns.size() == 1)) {
          List<Integer> columns = named.stream().map(List::getFirst).toList();
          requireOnlyTitlesAbove(header, reading, columns);
          return below(header, reading).stream()
              .map(row -> new Row(row.line(), columns.stream().map(row::get).toList()))
              .toList();
        }
      }
    }
    throw new IllegalArgumentException(
        "it must be CSV, and a row at its top must have each of these headings once: "
            + String.join(", ", headings)
            + ".");
  }

  /** Sorting can move the headings down, and the rows above them must not go unread. */
  private static void requireOnlyTitlesAbove(
      RowSource.Cells header, RowSource reading, List<Integer> columns) {
    for (RowSource.Cells row : reading.top()) {
      long filled = columns.stream().filter(column -> !row.get(column).isEmpty()).count();
      if (row.line() < header.line() && 2 * filled > columns.size()) {
        throw new IllegalArgumentException(
            "line %d is above the headings, and has too many cells for a title. Move it below them, or delete it."
                .formatted(row.line()));
      }
    }
  }

  /** Every row of a list with no headings, but for Excel's line {@code sep=}. */
  public static List<Row> read(Path file) throws IOException {
    RowSource reading = CsvRows.readings(file, UTF_8).getFirst();
    List<RowSource.Cells> rows = new ArrayList<>();
    if (!reading.top().isEmpty()) {
      RowSource.Cells first = reading.top().getFirst();
      if (!String.join("", first.texts()).matches("sep=.?")) {
        rows.add(first.unguarded());
      }
      rows.addAll(below(first, reading));
    }
    return rows.stream().map(row -> new Row(row.line(), row.texts())).toList();
  }

  /** A whole number from 1, written in any way that a member's weight may be. */
  public static OptionalInt number(String cell) {
    Matcher whole = Placing.WEIGHT.matcher(cell);
    return whole.matches() ? OptionalInt.of(Integer.parseInt(whole.group(1))) : OptionalInt.empty();
  }

  private static List<RowSource.Cells> below(RowSource.Cells top, RowSource reading)
      throws IOException {
    List<RowSource.Cells> rows = new ArrayList<>();
    try (Progress.Task task = Progress.NONE.start("", 0)) {
      reading.readBelow(top.line(), task, row -> rows.add(row.unguarded()));
    }
    return rows;
  }
}
