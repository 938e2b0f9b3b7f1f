package org.quorate.election;

import java.io.PrintStream;
import java.time.Duration;
import java.util.Locale;
import java.util.function.LongSupplier;

/** Progress as plain lines, which read the same in a terminal, a log and a screen reader. */
final class ProgressLines implements Progress.Task {
  private static final Duration SHORTEST_GAP = Duration.ofSeconds(2);

  /** The gap grows to this fraction of the time so far, so that long work prints few lines. */
  private static final int GAP_DIVISOR = 8;

  private final PrintStream out;
  private final String what;
  private final long total;
  private final LongSupplier nanos;
  private final long started;
  private long done;
  private Duration nextLine = SHORTEST_GAP;

  ProgressLines(PrintStream out, String what, long total, LongSupplier nanos) {
    this.out = out;
    this.what = what;
    this.total = total;
    this.nanos = nanos;
    this.started = nanos.getAsLong();
  }

  @Override
  public synchronized void advance(long more) {
    done += more;
    Duration elapsed = elapsed();
    if (elapsed.compareTo(nextLine) < 0 || done <= 0 || done >= total) {
      return;
    }
    nextLine = elapsed.plus(SHORTEST_GAP).plus(elapsed.dividedBy(GAP_DIVISOR));
    double secondsLeft = Math.ceil(elapsed.toMillis() / 1e3 * (total - done) / done);
    out.printf(Locale.ROOT, "%s: %d%%, about %.0f s left%n", what, 100 * done / total, secondsLeft);
  }

  @Override
  public synchronized void close() {
    if (done >= total && !nextLine.equals(SHORTEST_GAP)) {
      out.printf(Locale.ROOT, "%s: done in %d s%n", what, elapsed().toSeconds());
    }
  }

  private Duration elapsed() {
    return Duration.ofNanos(nanos.getAsLong() - started);
  }
}
