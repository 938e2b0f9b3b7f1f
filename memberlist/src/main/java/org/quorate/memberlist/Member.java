package org.quorate.memberlist;

import java.text.Normalizer;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.RowSource.Cells;

/** One row below the header of a member list. What the list lacks is empty. */
public final class Member {
  /** As in 1,200, or in India 1,20,000. */
  private static final Pattern THOUSANDS =
      Pattern.compile("(\\d{1,3}|\\d{1,2}(,\\d{2})+),\\d{3}(\\.\\d+)?");

  /** In how many cells a weight's groups of digits can lie. */
  private static final int MOST_GROUPS = 4;

  private static final Pattern NUMBER = Pattern.compile("\\d+([.,]\\d+)?");

  final Header header;
  final Cells cells;
  private final String id;

  Member(Header header, Cells cells) {
    this.header = header;
    this.cells = cells;
    id = Normalizer.normalize(cells.get(header.id), Normalizer.Form.NFC);
  }

  /** The line on which the row starts. */
  public long line() {
    return cells.line();
  }

  public String id() {
    return id;
  }

  public String name() {
    return header.nameIn(cells);
  }

  /** The cell for the address, whatever it holds. */
  public String email() {
    return cells.get(header.email);
  }

  /** The address, if the cell holds exactly one. */
  public Optional<String> address() {
    return MailAddress.in(email());
  }

  public String language() {
    return cells.get(header.language);
  }

  /** The cell under one of {@link MemberList#headings}, or empty for -1. */
  public String cell(int column) {
    return cells.get(column);
  }

  /** The same for her weight. A number is read without its format, and a doubtful one refused. */
  public String weight(int column) {
    Optional<String> doubt = doubtAboutWeight(column);
    if (doubt.isPresent()) {
      throw new IllegalArgumentException(doubt.get());
    }
    return cells.values().getOrDefault(column, cell(column));
  }

  /** A message, if a stray separator may have split her weight or moved it to the right. */
  Optional<String> doubtAboutWeight(int column) {
    if (column < 0 || header.source.separator().isEmpty()) {
      return Optional.empty();
    }
    String joined = cell(column);
    for (int next = column + 1; next < column + MOST_GROUPS; next++) {
      joined += "," + cell(next);
      if (THOUSANDS.matcher(joined).matches() && cells.written().contains(joined)) {
        return Optional.of(
            about(
                "has %s, which could be her weight or separate cells. Write a weight in digits alone. If they are separate, save the list as .xlsx, with semicolons or with quotes, or make the weights its last column"
                    .formatted(joined)));
      }
    }
    if (IntStream.rangeClosed(1, cells.texts().size() - header.width())
        .anyMatch(spare -> NUMBER.matcher(cell(column + spare)).matches())) {
      return Optional.of(
          about(
              "has more cells than the header, so %s may not be her weight. Write a weight in digits alone, quote a cell that holds the separator, and give all rows as many cells, as a spreadsheet does when it saves"
                  .formatted(DisplayText.quoted(cell(column)))));
    }
    return Optional.empty();
  }

  /** The start of a message about this row. */
  public String about(String what) {
    return "line " + line() + ": " + DisplayText.quoted(id) + " " + what;
  }
}
