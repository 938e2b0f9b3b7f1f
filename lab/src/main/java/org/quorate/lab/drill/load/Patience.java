package org.quorate.lab.drill.load;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.report.Timeline;
import org.quorate.lab.drill.workload.PlannedDeadline;
import org.quorate.lab.drill.workload.Workload;

/**
 * When a drill gives up on the voters who still wait, and counts them as lost.
 *
 * @param closeMs when the election is due to close, or null if that follows the last voter
 * @param overMs when the last voter casts or the last fault has its turn
 */
record Patience(@Nullable Long closeMs, long overMs) {
  private static final int AFTER_CLOSE_MS = 120_000;
  static final int MINUTE_MS = 60_000;

  /** A close that falls in a time with no quorum can only happen when that ends. */
  static Patience of(Workload workload, long lastCastMs) {
    long overMs = Math.max(lastCastMs, Math.round(workload.lastEventS() * 1000));
    PlannedDeadline deadline = workload.deadline();
    if (deadline == null ? workload.closeAtS() == null : deadline.afterVoters()) {
      return new Patience(null, overMs);
    }
    double dueS = workload.closesS();
    double closeS =
        new Timeline(workload.faults(), workload.tolerated())
            .outages().stream()
                .filter(outage -> outage.contains(dueS) && Double.isFinite(outage.toS()))
                .mapToDouble(Timeline.Span::toS)
                .findAny()
                .orElse(dueS);
    return new Patience(Math.round(closeS * 1000), overMs);
  }

  /**
   * Two minutes after the close, whoever else still gets an answer. Only a member who cast in the
   * last minute has longer. With no planned close, it takes a minute in which nobody is answered.
   *
   * @param earliestCastMs of those who still wait
   */
  boolean hasRunOut(long nowMs, long lastAnswerMs, LongSupplier earliestCastMs) {
    return closeMs == null
        ? nowMs >= Math.max(overMs, lastAnswerMs) + MINUTE_MS
        : nowMs >= closeMs + AFTER_CLOSE_MS && nowMs - MINUTE_MS >= earliestCastMs.getAsLong();
  }
}
