package org.quorate.organiser.members;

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

  /** The rows below the first, each with a cell for each of these headings, which the first has. */
  public static List<Row> read(Path file, List<String> headings) throws IOException {
    for (RowSource reading : CsvRows.readings(file, UTF_8)) {
      List<String> first = reading.top().isEmpty() ? List.of() : reading.top().getFirst().texts();
      List<List<Integer>> named = headings.stream().map(one -> Headings.named(one, first)).toList();
      if (named.stream().allMatch(columns -> columns.size() == 1)) {
        List<Integer> columns = named.stream().map(List::getFirst).toList();
        return all(reading).stream()
            .skip(1)
            .map(row -> new Row(row.line(), columns.stream().map(row::get).toList()))
            .toList();
      }
    }
    throw new IllegalArgumentException(
        "it must be CSV, and its first row must have each of these headings once: "
            + String.join(", ", headings)
            + ".");
  }

  /** Every row of a list with no headings. */
  public static List<Row> read(Path file) throws IOException {
    return all(CsvRows.readings(file, UTF_8).getFirst()).stream()
        .map(row -> new Row(row.line(), row.texts()))
        .toList();
  }

  /** A whole number from 1, written in any way that a member's weight may be. */
  public static OptionalInt number(String cell) {
    Matcher whole = Placing.WEIGHT.matcher(cell);
    return whole.matches() ? OptionalInt.of(Integer.parseInt(whole.group(1))) : OptionalInt.empty();
  }

  private static List<RowSource.Cells> all(RowSource reading) throws IOException {
    List<RowSource.Cells> rows = new ArrayList<>();
    if (!reading.top().isEmpty()) {
      rows.add(reading.top().getFirst().unguarded());
      try (Progress.Task task = Progress.NONE.start("", 0)) {
        reading.readBelow(rows.getFirst().line(), task, row -> rows.add(row.unguarded()));
      }
    }
    return rows;
  }
}
