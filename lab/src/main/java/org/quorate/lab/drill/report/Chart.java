package org.quorate.lab.drill.report;

import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;
import org.quorate.lab.drill.report.Report.Second;
import org.quorate.lab.drill.workload.Fault;

/** Two lines over time as inline SVG, with each fault shaded and numbered. */
final class Chart {
  private static final int WIDTH = 960;
  private static final int HEIGHT = 280;
  private static final int LEFT = 64;
  private static final int RIGHT = WIDTH - 16;
  private static final int TOP = 44;
  private static final int BOTTOM = HEIGHT - 28;

  /** A named figure of each second. */
  record Line(String name, ToIntFunction<Second> value) {}

  private final StringBuilder svg = new StringBuilder();
  private final Report report;
  private final boolean logarithmic;
  private final double lastS;
  private final double top;

  private Chart(Report report, boolean logarithmic, int largest) {
    this.report = report;
    this.logarithmic = logarithmic;
    double lastFault = report.faults().stream().mapToDouble(f -> f.fault().atS()).max().orElse(0);
    lastS = Math.max(report.seconds().size(), lastFault + 1);
    top =
        logarithmic
            ? Math.pow(10, Math.ceil(Math.log10(Math.max(10, largest))))
            : Math.ceil(Math.max(1, largest) / step(largest)) * step(largest);
  }

  static String render(Report report, String title, boolean logarithmic, Line first, Line second) {
    int largest =
        report.seconds().stream()
            .mapToInt(s -> Math.max(first.value().applyAsInt(s), second.value().applyAsInt(s)))
            .max()
            .orElse(0);
    Chart chart = new Chart(report, logarithmic, largest);
    chart.add(
        "<h2>%s</h2><p><b class=a>%s</b> <b class=b>%s</b></p>",
        title, first.name(), second.name());
    chart.add("<svg viewBox='0 0 %d %d' role=img aria-label='%s'>", WIDTH, HEIGHT, title);
    chart.faults();
    chart.axes(largest);
    chart.line("a", first);
    chart.line("b", second);
    return chart.svg.append("</svg>\n").toString();
  }

  private void faults() {
    for (int i = 0; i < report.faults().size(); i++) {
      Fault fault = report.faults().get(i).fault();
      double from = x(fault.atS());
      add(
          "<rect class=fault x=%.1f y=%d width=%.1f height=%d><title>%s</title></rect>",
          from, TOP, Math.max(1, x(fault.endS()) - from), BOTTOM - TOP, fault.label());
      add("<text class=mark x=%.1f y=%d>%d</text>", from, TOP - 5 - 13 * (i % 3), i + 1);
    }
    Double closeAtS = report.closeAtS();
    if (closeAtS != null) {
      add("<path class=close d='M%.1f %dV%d'/>", x(closeAtS), TOP, BOTTOM);
      add("<text x=%.1f y=%d text-anchor=end>close</text>", x(closeAtS) - 4, BOTTOM - 6);
    }
  }

  private void axes(int largest) {
    for (double v = logarithmic ? 1 : 0; v <= top; v = logarithmic ? v * 10 : v + step(largest)) {
      add("<path class=grid d='M%d %.1fH%d'/>", LEFT, y(v), RIGHT);
      add("<text x=%d y=%.1f text-anchor=end>%,.0f</text>", LEFT - 6, y(v) + 4, v);
    }
    for (double s = 0; s <= lastS; s += step(lastS)) {
      add("<text x=%.1f y=%d text-anchor=middle>%.0f s</text>", x(s), HEIGHT - 8, s);
    }
  }

  private void line(String style, Line line) {
    add("<path class=%s d='", style);
    List<Second> seconds = report.seconds();
    boolean drawing = false;
    for (int s = 0; s < seconds.size(); s++) {
      int value = line.value().applyAsInt(seconds.get(s));
      boolean shown = value > 0 || !logarithmic;
      if (shown) {
        add("%s%.1f %.1f", drawing ? "L" : "M", x(s + 0.5), y(value));
      }
      drawing = shown;
    }
    add("'/>");
  }

  private double x(double seconds) {
    return LEFT + (RIGHT - LEFT) * Math.min(1, seconds / lastS);
  }

  private double y(double value) {
    return BOTTOM - (BOTTOM - TOP) * (logarithmic ? Math.log(value) / Math.log(top) : value / top);
  }

  /** A round distance between ticks, for at most eight of them. */
  private static double step(double range) {
    double power = Math.pow(10, Math.floor(Math.log10(Math.max(1, range / 8))));
    for (int factor : new int[] {1, 2, 5}) {
      if (range / (power * factor) <= 8) {
        return power * factor;
      }
    }
    return power * 10;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void add(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments));
  }
}
