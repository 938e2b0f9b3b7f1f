package org.quorate.authority;

import java.time.Duration;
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

  final Endpoint endpoint;
  long lastAsked = Long.MIN_VALUE / 2;
  int unanswered;

  private long baseline = LONGEST_BASELINE;
  private long latest;
  private boolean failed;
  private boolean late;
  private boolean stalled;
  private long changedAt;

  PeerServer(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  /** Under load, one that was away must show that it keeps up before anyone waits for it. */
  void answered(long took, boolean underLoad, long now) {
    if (failed && underLoad) {
      stalled = true;
      changedAt = now;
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
    return Math.max(0, Math.max(latest, oldest) - baseline);
  }

  void judge(boolean lateNow, long now) {
    if (lateNow != late) {
      late = lateNow;
      changedAt = now;
    }
    if (now - changedAt >= (late ? SILENT_AFTER : RECOVERED_AFTER)) {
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
   * slow gets a frame at a time, so it takes on work only as fast as it does it.
   */
  boolean takesFrame() {
    return !stalled || (!late && unanswered == 0);
  }

  boolean isSilent() {
    return failed || stalled;
  }
}
