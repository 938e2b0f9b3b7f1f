package org.quorate.lab.drill.report;

import java.util.List;
import java.util.Locale;
import org.quorate.election.SafeText;
import org.quorate.lab.drill.report.Chart.Line;
import org.quorate.lab.drill.report.Report.FaultEffect;
import org.quorate.lab.drill.report.Report.Second;
import org.quorate.lab.drill.workload.Fault;

/** A report as one page that needs no script and loads nothing. */
final class HtmlReport {
  private static final String HEAD =
      """
      <!doctype html>
      <html lang=en><meta charset=utf-8>
      <meta name=viewport content="width=device-width, initial-scale=1">
      <style>
      body{font:15px/1.45 system-ui,sans-serif;color:#1c2430;max-width:62rem;margin:2rem auto;padding:0 1rem}
      h1{font-size:1.3rem} h2{font-size:1.05rem;margin:1.6rem 0 0} p{margin:.3rem 0}
      table{border-collapse:collapse;margin:1.4rem 0;font-variant-numeric:tabular-nums}
      td,th{padding:.2rem .8rem;border-bottom:1px solid #d8dde4;text-align:right}
      td:first-child,th:first-child{text-align:left;padding-left:0}
      ol{columns:3 18rem} svg{width:100%} text{font-size:12px;fill:#4a5565} .mark{fill:#a8261c}
      path{fill:none;stroke-width:2} .grid{stroke:#d8dde4;stroke-width:1}
      .a{stroke:#1660b8;color:#1660b8} .b{stroke:#b85c00;color:#b85c00} b{margin-right:1rem}
      .fault{fill:#d9372b;opacity:.12} .close{stroke:#1c2430;stroke-width:1;stroke-dasharray:4 3}
      </style>
      """;

  private HtmlReport() {}

  static String render(Report report) {
    StringBuilder page = new StringBuilder(HEAD);
    element(page, "title", "Drill: " + report.name());
    element(page, "h1", Table.headline(report));
    report.notes().forEach(note -> element(page, "p", note));
    page.append(
        Chart.render(
            report,
            "Voters each second",
            false,
            new Line("arrivals", Second::arrivals),
            new Line("receipts", Second::receipts)));
    page.append(
        Chart.render(
            report,
            "Wait in milliseconds, by second of arrival",
            true,
            new Line("p50", Second::p50Ms),
            new Line("p99", Second::p99Ms)));
    page.append("<ol>");
    for (FaultEffect effect : report.faults()) {
      element(page, "li", describe(effect.fault()));
    }
    page.append("</ol>");
    for (Table table : Table.of(report)) {
      page.append("<table>");
      row(page, "th", table.headings());
      table.rows().forEach(cells -> row(page, "td", cells));
      page.append("</table>\n");
    }
    element(page, "p", "Yes: " + (report.yes() == null ? "no tally" : report.yes()));
    element(page, "p", "Excluded authorities: " + report.excludedAuthorities());
    return page.append("</html>\n").toString();
  }

  private static String describe(Fault fault) {
    String until =
        fault.forS() == null ? "the end" : String.format(Locale.ROOT, "%.1f s", fault.endS());
    return String.format(Locale.ROOT, "%s, %.1f s to %s", fault.label(), fault.atS(), until);
  }

  private static void row(StringBuilder page, String tag, List<String> cells) {
    page.append("<tr>");
    cells.forEach(cell -> element(page, tag, cell));
    page.append("</tr>\n");
  }

  private static void element(StringBuilder page, String tag, String text) {
    String escaped = SafeText.html(text);
    page.append('<').append(tag).append('>').append(escaped).append("</").append(tag).append('>');
  }
}
