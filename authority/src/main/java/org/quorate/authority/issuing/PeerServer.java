package org.quorate.authority.issuing;

import java.time.Duration;
import java.util.List;
import org.quorate.net.Endpoint;

/**
 * How one server of another authority has been answering. It is judged against its own best, so
 * that a distant server is not taken for a slow one. Times are uptimes, in nanoseconds.
 */
final class PeerServer {
  /** No honest link is slower than this at its best. */
  private static final long LONGEST_BASELINE = Duration.ofMillis(300).toNanos();

  /** How long it must stay late to count as silent, so that a garbage collection does not. */
  static final long SILENT_AFTER = Duration.ofMillis(400).toNanos();

  /** How long it must then stay on time, so that it is not waited for while it is still cold. */
  static final long RECOVERED_AFTER = Duration.ofSeconds(1).toNanos();

  /** The same under load, where it must first work off a backlog or compile its code. */
  static final long TRIAL_UNDER_LOAD = Duration.ofSeconds(5).toNanos();

  /** On trial it may have one more frame unanswered each time that it has kept up for this long. */
  private static final long WIDEN_EVERY = Duration.ofMillis(500).toNanos();

  final Endpoint endpoint;
  long lastAsked = Long.MIN_VALUE / 2;
  int unanswered;

  /** The authorities that it found silent at its last reply, as it wrote their numbers. */
  volatile List<String> findsSilent = List.of();

  private long baseline = LONGEST_BASELINE;
  private long latest;
  private long lateness;
  private boolean failed;
  private boolean late;
  private boolean stalled;
  private long changedAt;
  private long framesOnTrial = 1;

  PeerServer(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  /** Under load, one that was away must show that it keeps up before anyone waits for it. */
  void answered(long took, boolean underLoad, long now) {
    if (failed && underLoad) {
      stalled = true;
      changedAt = now;
      framesOnTrial = 1;
    }
    baseline = Math.min(baseline, took);
    latest = took;
    failed = false;
  }

  void failed() {
    failed = true;
    latest = 0;
  }

  /** By how much it is slower than its best, given the age of its oldest unanswered frame. */
  long excess(long oldest) {
    lateness = Math.max(0, Math.max(latest, oldest) - baseline);
    return lateness;
  }

  void judge(boolean lateNow, boolean underLoad, long now) {
    if (lateNow != late) {
      late = lateNow;
      changedAt = now;
    }
    framesOnTrial = 1 + (now - changedAt) / WIDEN_EVERY;
    long trial = underLoad ? TRIAL_UNDER_LOAD : RECOVERED_AFTER;
    if (now - changedAt >= (late ? SILENT_AFTER : trial)) {
      stalled = late;
    }
  }

  /** Ends its time on trial, if it is answering in good time. */
  void trust() {
    stalled &= late;
  }

  boolean isWell() {
    return !failed && !late && !stalled;
  }

  /**
   * Whether to send it a frame. One that refuses at once costs a voter nothing. One that has been
   * slow gets few frames at a time, so it takes on work only as fast as it does it.
   */
  boolean takesFrame() {
    return !stalled || (!late && unanswered < framesOnTrial);
  }

  /** Whether it answers, and was within this time of its best when last measured. */
  boolean answersWithin(long time) {
    return !failed && lateness <= time;
  }

  boolean isSilent() {
    return failed || stalled;
  }
}
