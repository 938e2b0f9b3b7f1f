package org.quorate.organiser.members;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.RowSource.Cells;

/** Finds members who would not be read as rows: those above the header, and those inside a cell. */
record LostRows(Header header, Findings findings) {
  private static final Pattern ANY_SEPARATOR =
      Pattern.compile("[\\r\\n" + CsvRows.SEPARATORS + "]");

  /** A sort that took in the header leaves members above it. So does joining two exports. */
  void inspectTitles() {
    Set<String> shapes = header.idShapes();
    for (Cells cells : header.source.top()) {
      if (cells.line() >= header.row.line()) {
        return;
      }
      Member row = new Member(header, cells);
      boolean hasId = !row.id().isEmpty() && cells.filledFrom(0) >= Math.min(2, header.width());
      String what = "is above the header on line " + header.row.line();
      if ((hasId && shapes.contains(MemberIds.shape(row.id()))) || isOfAnyList(cells)) {
        findings.problems.add(
            "line %d: %s %s. Put one header at the top, use one separator, and delete any title like this"
                .formatted(
                    cells.line(), DisplayText.quoted(hasId ? row.id() : cells.get(0)), what));
      } else if (hasId
          && !row.id().contains(" ")
          && (DisplayText.has(row.id(), Character::isDigit) || !row.name().isEmpty())) {
        findings.warnings.add(row.about(what + ", so it is not counted"));
      }
    }
  }

  /** Whether it is a header, or a row with an address, by whichever separator. */
  private static boolean isOfAnyList(Cells cells) {
    List<String> pieces = pieces(String.join("\n", cells.texts()));
    return Headings.known(pieces) > 1
        || (pieces.size() > 1 && pieces.stream().anyMatch(p -> MailAddress.in(p).isPresent()));
  }

  private static List<String> pieces(String text) {
    return ANY_SEPARATOR.splitAsStream(text).map(String::strip).filter(p -> !p.isEmpty()).toList();
  }

  /** Two stray quotes make one cell of all the rows between them. */
  void inspectCells(Member row) {
    for (String cell : row.cells.texts()) {
      if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
        continue;
      }
      long separators =
          header.source.separator().map(s -> cell.chars().filter(c -> c == s).count()).orElse(0L);
      boolean unusual = cell.indexOf('@') >= 0 || row.name().contains(cell);
      String what =
          row.about(
              "has a cell of several lines. If those are other members, remove a stray quote");
      if (separators >= (unusual ? 1 : Math.max(1, header.width() - 1))
          && pieces(cell).stream()
              .map(MemberIds::shape)
              .anyMatch(MemberIds.shape(row.id())::equals)) {
        findings.doubt(row.line(), what);
        return;
      } else if (unusual) {
        findings.warnings.add(what);
        return;
      }
    }
  }
}
