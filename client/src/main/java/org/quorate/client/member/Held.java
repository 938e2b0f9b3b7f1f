package org.quorate.client.member;

import static org.quorate.protocol.line.CastingLimits.LONGEST_BEAT_GAP;
import static org.quorate.protocol.line.CastingLimits.beatGap;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** A server's side of {@link Ask}: when each request that it holds is due its next beat. */
public final class Held {
  /** A request that has no answer yet. */
  @FunctionalInterface
  public interface Waiter {
    /** Sends it a beat. False if it has been answered or its member has left, which ends them. */
    boolean beat();
  }

  private record Due(long at, Waiter waiter) {}

  /** By the number of beats so far. All in one queue wait equally long, so each is in order. */
  private final List<Queue<Due>> queues = new ArrayList<>();

  public Held() {
    do {
      queues.add(new ArrayDeque<>());
    } while (beatGap(queues.size() - 1) < LONGEST_BEAT_GAP);
  }

  /** Thread-safe. */
  public void add(Waiter waiter, long now) {
    add(0, waiter, now);
  }

  /** As {@link #add}, for a request that has just been sent its first beat. */
  public void addBeaten(Waiter waiter, long now) {
    add(1, waiter, now);
  }

  /** Sends the beats that are due. Call it from one timer. */
  public void tick(long now) {
    for (int beats = 0; beats < queues.size(); beats++) {
      for (Waiter waiter : takeDue(queues.get(beats), now)) {
        if (waiter.beat()) {
          add(Math.min(beats + 1, queues.size() - 1), waiter, now);
        }
      }
    }
  }

  private synchronized void add(int beats, Waiter waiter, long now) {
    queues.get(beats).add(new Due(now + beatGap(beats), waiter));
  }

  private synchronized List<Waiter> takeDue(Queue<Due> queue, long now) {
    List<Waiter> due = new ArrayList<>();
    while (!queue.isEmpty() && queue.element().at <= now) {
      due.add(queue.remove().waiter);
    }
    return due;
  }
}
