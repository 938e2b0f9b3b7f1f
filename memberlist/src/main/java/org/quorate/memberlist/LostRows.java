package org.quorate.memberlist;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.RowSource.Cells;

/**
 * Finds members who would not be read as rows: those above the header, and those inside a cell. It
 * holds each such row against the members near the top.
 */
final class LostRows {
  private static final Pattern ANY_SEPARATOR =
      Pattern.compile("[\\r\\n" + CsvRows.SEPARATORS + "]");

  private final Header header;
  private final Findings findings;
  private final Optional<Character> separator;
  private final List<Cells> members;
  private final int fewestCells;
  private final int mostCells;
  private final int fewestFilled;

  LostRows(Header header, Findings findings) {
    this.header = header;
    this.findings = findings;
    separator = header.source.separator();
    members = header.rowsNearTop();
    fewestCells = members.stream().mapToInt(row -> row.texts().size()).min().orElse(0);
    mostCells = members.stream().mapToInt(row -> row.texts().size()).max().orElse(0);
    fewestFilled = members.stream().mapToInt(row -> row.filledFrom(0)).min().orElse(0);
  }

  /** A sort that took in the header leaves members above it. So does joining two exports. */
  void inspectTitles() {
    for (Cells cells : header.source.top()) {
      if (cells.line() >= header.row.line()) {
        return;
      }
      Member row = new Member(header, cells);
      boolean hasId = !row.id().isEmpty() && cells.filledFrom(0) >= Math.min(2, header.width());
      String what = "is above the header on line " + header.row.line();
      if ((hasId && isLikeAMember(row)) || isBareId(row) || isOfAnotherList(cells)) {
        findings.problems.add(
            "line %d: %s %s. Put one header at the top, use one separator, and delete any title like this"
                .formatted(
                    cells.line(), DisplayText.quoted(hasId ? row.id() : cells.get(0)), what));
      } else if (hasId
          && (DisplayText.has(row.id(), Character::isDigit)
              || hasAddress(cells.texts())
              || !(row.name().isEmpty() || row.id().contains(" ")))) {
        findings.warnings.add(row.about(what + ", so it is not counted"));
      }
    }
  }

  private boolean isLikeAMember(Member row) {
    if (hasAddress(row.cells.texts())) {
      return (row.address().isPresent() && !row.id().contains(" "))
          || header.idShapes().contains(MemberIds.shape(row.id()));
    }
    return (row.cells.texts().size() >= fewestCells || row.cells.filledFrom(0) + 1 >= fewestFilled)
        && hasIdsFormat(row.id());
  }

  private boolean isBareId(Member row) {
    return row.cells.filledFrom(0) == 1
        && DisplayText.has(row.id(), Character::isDigit)
        && hasIdsFormat(row.id());
  }

  private boolean hasIdsFormat(String cell) {
    return members.stream().anyMatch(below -> MemberIds.haveOneFormat(below.get(header.id), cell));
  }

  /** A header, or a member's row that another separator parts. */
  private boolean isOfAnotherList(Cells cells) {
    List<String> pieces =
        ANY_SEPARATOR
            .splitAsStream(String.join("\n", cells.texts()))
            .map(String::strip)
            .filter(piece -> !piece.isEmpty())
            .toList();
    boolean parted = pieces.size() > cells.filledFrom(0) && pieces.size() > header.id;
    return Headings.known(pieces) > 1
        || (hasAddress(pieces) && !hasAddress(cells.texts()))
        || (parted && pieces.size() >= fewestFilled && hasIdsFormat(pieces.get(header.id)));
  }

  private static boolean hasAddress(List<String> cells) {
    return cells.stream().anyMatch(cell -> MailAddress.in(cell).isPresent());
  }

  /** Ditto marks join cells and rows, so this comes before any look at her id. */
  void inspectQuotes(Member row) {
    for (String cell : row.cells.untrimmed()) {
      if (isBetweenDittoMarks(cell) && !isWhole(row)) {
        findings.doubt(
            row.line(),
            "line %d: ditto marks or stray quotes join cells here. Write those cells out"
                .formatted(row.line()));
        return;
      }
    }
  }

  /** Two marks on one line would have left it short, and others would have joined two lines. */
  private boolean isWhole(Member row) {
    return row.cells.texts().size() >= Math.max(header.width(), mostCells)
        && row.cells.untrimmed().stream().noneMatch(LostRows::hasLines);
  }

  /** Two stray quotes make one cell of all the rows between them. */
  void inspectCells(Member row) {
    for (int column = 0; column < row.cells.texts().size(); column++) {
      String cell = row.cell(column);
      if (hasLines(row.cells.untrimmed().get(column))) {
        String what =
            row.about(
                "has a cell of several lines. If those are other members, remove a stray quote");
        if (unfoldsIntoMembers(row, column)) {
          findings.doubt(row.line(), what);
          return;
        } else if (hasLines(cell) && (cell.indexOf('@') >= 0 || row.name().contains(cell))) {
          findings.warnings.add(what);
          return;
        }
      }
    }
  }

  /**
   * A quote that is a cell by itself, but for space, opens a cell at its own end or closes one at
   * its start.
   */
  private boolean isBetweenDittoMarks(String cell) {
    if (separator.isEmpty() || cell.indexOf(separator.get()) < 0) {
      return false;
    }
    IntPredicate isEdge = c -> c == separator.get() || c == '\n' || c == '\r';
    int[] seen = cell.chars().filter(isEdge.or(c -> !RowSource.isInvisible((char) c))).toArray();
    return isEdge.test(seen[0]) && isEdge.test(seen[seen.length - 1]);
  }

  private static boolean hasLines(String cell) {
    return cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
  }

  /** Whether without its quotes the cell would give two rows of a usual width, with like ids. */
  private boolean unfoldsIntoMembers(Member row, int column) {
    String between = separator.map(String::valueOf).orElse("");
    if (between.isEmpty()) {
      return false;
    }
    List<String> cells = new ArrayList<>(row.cells.texts());
    cells.replaceAll(cell -> ANY_SEPARATOR.matcher(cell).replaceAll(" "));
    cells.set(column, row.cells.untrimmed().get(column));
    return String.join(between, cells)
            .lines()
            .map(line -> new Cells(0, List.of(line.split(Pattern.quote(between), -1)), false))
            .filter(line -> line.texts().size() >= Math.max(2, fewestCells))
            .filter(line -> MemberIds.shape(line.get(header.id)).equals(MemberIds.shape(row.id())))
            .count()
        > 1;
  }
}
