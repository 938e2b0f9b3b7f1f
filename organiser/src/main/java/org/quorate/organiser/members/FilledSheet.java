package org.quorate.organiser.members;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.election.Progress;

/** A CSV file that Quorate wrote, and that someone has filled in and saved in a spreadsheet. */
public final class FilledSheet {
  /** A row that is not blank, with a cell for each heading that was asked for. */
  public record Row(long line, List<String> cells) {}

  private FilledSheet() {}

  /** The rows below the first, which must begin with these headings. */
  public static List<Row> read(Path file, List<String> headings) throws IOException {
    for (RowSource reading : CsvRows.readings(file, UTF_8)) {
      if (!reading.top().isEmpty()
          && first(reading.top().getFirst(), headings.size()).equals(headings)) {
        List<Row> rows = new ArrayList<>();
        try (Progress.Task task = Progress.NONE.start("", 0)) {
          reading.readBelow(
              reading.top().getFirst().line(),
              task,
              row -> rows.add(new Row(row.line(), first(row, headings.size()))));
        }
        return rows;
      }
    }
    throw new IllegalArgumentException(
        "it must be CSV, and its first row must begin with the headings "
            + String.join(", ", headings)
            + ".");
  }

  private static List<String> first(RowSource.Cells row, int count) {
    return IntStream.range(0, count).mapToObj(row.unguarded()::get).toList();
  }
}
