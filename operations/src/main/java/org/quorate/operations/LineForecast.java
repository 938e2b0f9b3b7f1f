package org.quorate.operations;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.quorate.boardclient.health.LineStatus;

/**
 * The line of members at the middle authority, and when it will be gone.
 *
 * @param waiting the members in all servers' lines. Nobody can count those who wait at home
 * @param waitMs that of the members who are being served, or if the line stands still the longest
 * @param clearsInMs until a member who comes now is served, or -1 if the line stands still
 * @param growth the ms by which the wait grows in a second
 * @param busy the percentage of its cores that the middle authority uses
 * @param receiptMs how long a receipt takes after that wait
 */
public record LineForecast(
    Ending ending,
    long waiting,
    long waitMs,
    long clearsInMs,
    int growth,
    int busy,
    int receiptMs) {
  /** When a member who comes now is served. From good to bad. */
  public enum Ending {
    NO_LINE,
    BEFORE_DEADLINE,
    IN_GRACE,
    AFTER_GRACE,
    STANDS_STILL;

    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A shorter wait comes and goes with chance. */
  private static final long BACKLOG_MS = 5_000;

  private static final int STEADY_GROWTH = 100;

  /** Whether the line would outlast the grace period, if members kept coming until the deadline. */
  public boolean wouldOutlast(Instant now, Instant deadline, Duration grace) {
    long left = Duration.between(now, deadline).toMillis();
    return waitMs >= BACKLOG_MS
        && growth >= STEADY_GROWTH
        && left > 0
        && LineStatus.timeToServe(waitMs + left, growth) > left + grace.toMillis();
  }
}
