package org.quorate.client.casting;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import org.quorate.net.Response;

/**
 * The refusals for overload that one member has met, and how long she waits after them. A server
 * that queues her gives her a turn, so that members who know nothing of each other come back about
 * as fast as it can serve them. Thread-safe.
 */
final class Refusals {
  private static final Duration LONGEST_TURN = Duration.ofMillis(5200);
  private static final Duration SHORTEST_TURN = Duration.ofMillis(200);

  private static final int QUEUED_PATIENCE = 4;

  private final int threshold;
  private final Observer observer;

  /** The turns given by the last t sealers that she left. */
  private final Deque<Long> turns = new ArrayDeque<>();

  private volatile boolean queued;
  private int left;

  Refusals(int threshold, Observer observer) {
    this.threshold = threshold;
    this.observer = observer;
  }

  /** How long a server that queued her says to wait. */
  static long turn(Response refusal) {
    return Math.clamp(
        refusal.retryAfter().toNanos(), SHORTEST_TURN.toNanos(), LONGEST_TURN.toNanos());
  }

  /** Notes that a server has queued her, and tells her so. */
  void queued() {
    queued = true;
    observer.delayed(Observer.Delay.AUTHORITIES_BUSY);
  }

  /** Once she has been queued, every sealer is slow, and a hedge would only add to their load. */
  int patience() {
    return queued ? QUEUED_PATIENCE : 1;
  }

  /** The pause after she leaves a busy sealer. The first t - 1 may be lying, so it starts short. */
  synchronized long pauseAfter(Response refusal) {
    left++;
    if (refusal.isQueued()) {
      turns.addLast(turn(refusal));
      if (turns.size() > threshold) {
        turns.removeFirst();
      }
      if (turns.size() == threshold) {
        return Collections.min(turns);
      }
    }
    return RetryTiming.afterBusy(left, left >= threshold ? refusal.retryAfter() : Duration.ZERO);
  }
}
