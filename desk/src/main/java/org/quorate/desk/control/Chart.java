package org.quorate.desk.control;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.quorate.operations.Outlook.Service;

/**
 * One figure of the history, as the shapes of a drawing that is {@link #WIDTH} by 100. Its size
 * does not grow with the history.
 *
 * @param path a step for each column that was watched
 * @param top the value at the upper edge
 * @param outages the columns in which members could not vote, as a path
 */
record Chart(String path, double top, String outages) {
  static final int WIDTH = 180;

  /** A figure of a span, which may need the one before it. NaN if it has none. */
  interface Figure {
    double of(@Nullable Span before, Span span);
  }

  /** Ballots a second. The first span after a break holds all that came in the break. */
  static double rate(@Nullable Span before, Span span) {
    return before == null || before.to() != span.from() || span.length() == 0
        ? Double.NaN
        : Math.max(0, span.ballots() - before.ballots()) * 1000.0 / span.length();
  }

  /** A column shows the greatest figure in its time, so no peak is smoothed away. */
  static Chart of(List<Span> spans, long from, long to, Figure figure, double leastTop) {
    double[] values = new double[WIDTH];
    Arrays.fill(values, -1);
    BitSet stopped = new BitSet();
    Span before = null;
    for (Span span : spans) {
      double value = figure.of(before, span);
      before = span;
      if (span.to() > from) {
        int last = column(span.to() - 1, from, to);
        for (int x = Math.min(last, column(span.from(), from, to)); x <= last; x++) {
          values[x] = value > values[x] ? value : values[x];
          if (span.service() == Service.STOPPED || span.service() == Service.UNSEEN) {
            stopped.set(x);
          }
        }
      }
    }
    double top = roundUp(Math.max(leastTop, Arrays.stream(values).max().orElseThrow()));
    StringBuilder path = new StringBuilder();
    for (int x = 0; x < WIDTH; x++) {
      if (values[x] >= 0) {
        path.append(x == 0 || values[x - 1] < 0 ? "M" + x + " 100" : "");
        path.append('V').append(100 - Math.round(100 * values[x] / top)).append('H').append(x + 1);
        path.append(x + 1 == WIDTH || values[x + 1] < 0 ? "V100" : "");
      }
    }
    String outages = stopped.stream().mapToObj(x -> "M" + x + " 0h1v100h-1z").collect(joining());
    return new Chart(path.toString(), top, outages);
  }

  private static int column(long time, long from, long to) {
    return Math.clamp((time - from) * WIDTH / Math.max(1, to - from), 0, WIDTH - 1);
  }

  /** To 1, 2 or 5 times a power of ten. */
  private static double roundUp(double value) {
    double power = Math.pow(10, Math.floor(Math.log10(value)));
    return DoubleStream.of(1, 2, 5, 10)
        .map(step -> step * power)
        .filter(top -> top >= value)
        .findFirst()
        .orElse(value);
  }
}
