package org.quorate.memberlist;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.memberlist.xlsx.Workbook;
import org.quorate.memberlist.xlsx.Workbook.Sheet;

/**
 * One sheet of an .xlsx workbook.
 *
 * @param all the workbook's sheets that are not empty
 * @param emptyFormulas the rows that hold nothing but formulas which gave empty text
 */
record SheetRows(
    Path file,
    Workbook book,
    Sheet sheet,
    List<Cells> top,
    List<Sheet> all,
    NavigableSet<Long> emptyFormulas)
    implements RowSource {
  private static final int TOP_ROWS = 1000;

  /**
   * The header on the sheet of this name. With no name it is on a visible sheet, and no other sheet
   * may look as if it held more members.
   */
  static Header header(Path file, String name, ColumnChoice choice) throws IOException {
    List<SheetRows> all = sheets(file);
    List<SheetRows> allowed =
        all.stream()
            .filter(s -> name.isEmpty() ? !s.sheet.hidden() : s.sheet.name().equalsIgnoreCase(name))
            .toList();
    if (allowed.isEmpty() && !all.isEmpty()) {
      throw new IllegalArgumentException(
          "the workbook has the sheets %s. Name the one with the members with --sheet."
              .formatted(names(all.getFirst().all)));
    }
    Header header = Header.find(allowed, choice);
    Predicate<Cells> isMember = likeAMember(header);
    for (SheetRows other : all) {
      // A hidden sheet under other headings is a working table, and not the rest of the list.
      List<Cells> rows = other.sheet.hidden() ? other.top.subList(0, 1) : other.top;
      if (name.isEmpty()
          && !other.equals(header.source)
          && (Header.isIn(other, choice) || rows.stream().anyMatch(isMember))) {
        throw new IllegalArgumentException(
            "more than one of the sheets %s seems to hold members. Put all the members on one, and name it with --sheet."
                .formatted(names(other.all)));
      }
    }
    return header;
  }

  /** A row with an address, or with something like an id where a member's row would have one. */
  private static Predicate<Cells> likeAMember(Header header) {
    Set<String> shapes = header.idShapes();
    int filled = header.row.filledFrom(0);
    return row ->
        shapes.contains(MemberIds.shape(row.get(header.id)))
            || row.texts().stream()
                .anyMatch(
                    cell ->
                        MailAddress.in(cell).isPresent()
                            || (row.filledFrom(0) >= filled
                                && shapes.contains(MemberIds.shape(cell))));
  }

  private static List<SheetRows> sheets(Path file) throws IOException {
    Workbook book = Workbook.open(file);
    List<SheetRows> sheets = new ArrayList<>();
    List<Sheet> filled = new ArrayList<>();
    for (Sheet sheet : book.sheets()) {
      List<Cells> top = new ArrayList<>();
      read(book, sheet, row -> top.add(row) && top.size() < TOP_ROWS, _ -> {});
      if (!top.isEmpty()) {
        filled.add(sheet);
        sheets.add(new SheetRows(file, book, sheet, top, filled, new TreeSet<>()));
      }
    }
    return sheets;
  }

  private static void read(Workbook book, Sheet sheet, Visitor visitor, LongConsumer emptyFormulas)
      throws IOException {
    book.read(
        sheet,
        read -> {
          Cells row = new Cells(read);
          if (row.filledFrom(0) == 0 && read.cells().contains(Workbook.EMPTY_RESULT)) {
            emptyFormulas.accept(row.line());
          }
          return row.filledFrom(0) == 0 || visitor.visit(row);
        });
  }

  @Override
  public void readBelow(long line, Progress.Task task, Visitor visitor) throws IOException {
    read(book, sheet, row -> row.line() <= line || visitor.visit(row), emptyFormulas::add);
    task.advance(Files.size(file));
  }

  @Override
  public void warn(Consumer<String> warnings) {
    if (all.size() > 1) {
      warnings.accept(
          "only the sheet %s was read, and not %s"
              .formatted(
                  names(List.of(sheet)),
                  names(all.stream().filter(s -> !s.equals(sheet)).toList())));
    }
  }

  @Override
  public void warnOfBlankRows(Consumer<String> warnings) {
    if (!emptyFormulas.isEmpty()) {
      Problems lines = new Problems();
      emptyFormulas.forEach(line -> lines.add(line.toString()));
      warnings.accept(
          "lines %s: the formulas give nothing, so they are not counted. If they should give members, open the workbook in a spreadsheet and save it"
              .formatted(String.join(", ", lines.lines())));
    }
  }

  private static String names(List<Sheet> sheets) {
    return sheets.stream()
        .map(s -> DisplayText.quoted(s.name()) + (s.hidden() ? " (hidden)" : ""))
        .collect(Collectors.joining(", "));
  }
}
