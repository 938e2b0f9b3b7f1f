package org.quorate.lab.drill.report;

import java.util.ArrayList;
import java.util.List;

/** A report for the terminal. */
public final class TerminalReport {
  /** Characters; a longer cell, such as an error's text, does not widen its column. */
  private static final int MAX_COLUMN = 80;

  private TerminalReport() {}

  public static String render(Report report) {
    StringBuilder text = new StringBuilder();
    for (Table table : Table.of(report)) {
      List<List<String>> rows = new ArrayList<>(table.rows());
      rows.addFirst(table.headings());
      int[] widths = new int[table.headings().size()];
      for (List<String> row : rows) {
        for (int c = 0; c < widths.length; c++) {
          widths[c] = Math.clamp(row.get(c).length(), widths[c], MAX_COLUMN);
        }
      }
      for (List<String> row : rows) {
        StringBuilder line = new StringBuilder();
        for (int c = 0; c < widths.length; c++) {
          String padding = " ".repeat(Math.max(0, widths[c] - row.get(c).length()));
          line.append(c == 0 ? row.get(c) + padding : "  " + padding + row.get(c));
        }
        text.append(line.toString().stripTrailing()).append('\n');
      }
      text.append('\n');
    }
    report.notes().forEach(note -> text.append(note).append('\n'));
    text.append("yes: ").append(report.yes() == null ? "no tally" : report.yes());
    text.append("\nexcluded authorities: ").append(report.excludedAuthorities()).append('\n');
    return text.append(Table.headline(report)).append('\n').toString();
  }
}
