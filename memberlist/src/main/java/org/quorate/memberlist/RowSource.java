package org.quorate.memberlist;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.memberlist.xlsx.Workbook;

/** The rows of a CSV file or a workbook, as text. It can be read any number of times. */
public interface RowSource {
  /**
   * One row that is not blank, with the space around each cell removed.
   *
   * @param line the line on which it starts, from 1
   * @param hidden whether a spreadsheet does not show it
   * @param untrimmed the cells as the file has them
   * @param values by column, the numbers behind a workbook's formats
   * @param written the row as a CSV file has it, with its quotes. Only {@link #readBelow} gives it
   */
  record Cells(
      long line,
      List<String> texts,
      boolean hidden,
      List<String> untrimmed,
      Map<Integer, String> values,
      String written) {
    Cells(long line, List<String> untrimmed, boolean hidden) {
      this(line, allTrimmed(untrimmed), hidden, untrimmed, Map.of(), "");
    }

    Cells(long line, List<String> untrimmed, String written) {
      this(line, allTrimmed(untrimmed), false, untrimmed, Map.of(), written);
    }

    Cells(Workbook.Row row) {
      this(row.number(), allTrimmed(row.cells()), row.hidden(), row.cells(), row.values(), "");
    }

    private static List<String> allTrimmed(List<String> texts) {
      String[] cells = new String[texts.size()];
      for (int column = 0; column < cells.length; column++) {
        cells[column] = trimmed(texts.get(column));
      }
      return List.of(cells);
    }

    /** Without the apostrophes that Quorate's own files put before what looks like a formula. */
    Cells unguarded() {
      return new Cells(
          line,
          texts.stream().map(DisplayText::fromCell).toList(),
          hidden,
          untrimmed,
          values,
          written);
    }

    /** Empty for a column that is absent. */
    public String get(int column) {
      return column >= 0 && column < texts.size() ? texts.get(column) : "";
    }

    int filledFrom(int first) {
      int filled = 0;
      for (int column = first; column < texts.size(); column++) {
        filled += texts.get(column).isEmpty() ? 0 : 1;
      }
      return filled;
    }
  }

  interface Visitor {
    /** Returns whether to read on. */
    boolean visit(Cells row) throws IOException;
  }

  /** The rows from the top of the file, which must hold the header. */
  List<Cells> top();

  /** Reads the rows below this line, and advances the task by about the file's size in all. */
  void readBelow(long line, Progress.Task task, Visitor visitor) throws IOException;

  /** Tells of any part of the file that is not read. */
  default void warn(Consumer<String> warnings) {}

  /** Tells of rows that the last reading took for blank, and that may not be. */
  default void warnOfBlankRows(Consumer<String> warnings) {}

  /** What parts the cells in the file's text, if it is text. */
  default Optional<Character> separator() {
    return Optional.empty();
  }

  /** Also removes no-break spaces, zero-width marks and the byte-order marks of joined files. */
  private static String trimmed(String text) {
    int from = 0;
    int to = text.length();
    while (from < to && isInvisible(text.charAt(from))) {
      from++;
    }
    while (from < to && isInvisible(text.charAt(to - 1))) {
      to--;
    }
    return text.substring(from, to);
  }

  static boolean isInvisible(char c) {
    return Character.isWhitespace(c)
        || Character.isSpaceChar(c)
        || Character.getType(c) == Character.FORMAT;
  }
}
