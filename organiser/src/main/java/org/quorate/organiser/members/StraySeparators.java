package org.quorate.organiser.members;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.RowSource.Cells;

/** Finds the rows of a CSV list in which an unquoted separator may have moved or split a weight. */
final class StraySeparators {
  private static final Pattern THOUSANDS = Pattern.compile("\\d{1,3},\\d{3}(\\.\\d+)?");
  private static final Pattern NUMBER = Pattern.compile("\\d+([.,]\\d+)?");

  private final Header header;
  private final int weight;
  private final int fewestCells;

  /** How many numbers follow the weight in each of the first rows. A split weight adds one. */
  private final long usualNumbers;

  private Optional<String> warning = Optional.empty();

  /** {@code weight} is the weights' column, or -1. */
  StraySeparators(Header header, int weight) {
    this.header = header;
    this.weight = weight;
    List<Cells> first = header.rowsNearTop();
    fewestCells = first.stream().mapToInt(row -> row.texts().size()).min().orElse(0);
    usualNumbers = first.stream().mapToLong(this::numbersAfterWeight).min().orElse(0);
  }

  private long numbersAfterWeight(Cells row) {
    return row.texts().stream().skip(weight + 1L).takeWhile(NUMBER.asMatchPredicate()).count();
  }

  /** Throws with words that can follow a member's id. */
  void requireNone(Member row) {
    Character separator = header.source.separator().orElse(null);
    if (weight < 0 || separator == null) {
      return;
    }
    int cells = row.cells.texts().size();
    String joined = row.cell(weight) + separator + row.cell(weight + 1);
    // Where rows leave out their empty last cells, a longer row is usual.
    boolean readsAsThousands = cells > fewestCells && THOUSANDS.matcher(joined).matches();
    if ((readsAsThousands && numbersAfterWeight(row.cells) > usualNumbers)
        || IntStream.rangeClosed(1, cells - header.width())
            .anyMatch(spare -> NUMBER.matcher(row.cell(weight + spare)).matches())) {
      throw new IllegalArgumentException(
          "has more cells than the header or other rows, so %s may not be her weight. Write a weight in digits alone, quote a cell that holds the separator, and give all rows as many cells, as a spreadsheet does when it saves"
              .formatted(DisplayText.quoted(row.cell(weight))));
    }
    if (readsAsThousands && warning.isEmpty()) {
      warning =
          Optional.of(
              row.about(
                  "has %s, which is read as the weight %s with %s under %s, since the other rows have a number there too. So are all rows like it"
                      .formatted(
                          joined,
                          row.cell(weight),
                          row.cell(weight + 1),
                          DisplayText.quoted(header.row.get(weight + 1)))));
    }
  }

  Optional<String> warning() {
    return warning;
  }
}
