package org.quorate.boardclient.posting;

import static org.quorate.protocol.line.CastingLimits.LONGEST_BEAT_GAP;
import static org.quorate.protocol.line.CastingLimits.beatGap;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.quorate.protocol.line.Waiting;

/** A server's side of a held request: when each request that it holds is due its next beat. */
public final class HeartbeatSchedule {
  /** A request that has no answer yet. */
  @FunctionalInterface
  public interface Waiter {
    /** Sends it a beat. False if it has been answered or its member has left, which ends them. */
    boolean beat();
  }

  private record Due(long at, Waiter waiter, int beats) {}

  /** By the length of the gap. All in one queue wait equally long, so each is in order. */
  private final List<Queue<Due>> queues = new ArrayList<>();

  public HeartbeatSchedule() {
    do {
      queues.add(new ArrayDeque<>());
    } while (beatGap(queues.size() - 1) < LONGEST_BEAT_GAP);
  }

  /** Thread-safe. */
  public void add(Waiter waiter, long now) {
    add(0, waiter, 0, now);
  }

  /** As {@link #add}, for a request that has just been sent its first beat. */
  public void addBeaten(Waiter waiter, Waiting.Kind kind, long now) {
    // A distant board takes longer than the usual gap, so every post would cost a second beat.
    // She allows twice that gap, and her patience.
    add(kind == Waiting.Kind.POSTS ? 2 : 1, waiter, 1, now);
  }

  /** Sends the beats that are due. Call it from one timer. */
  public void tick(long now) {
    for (Queue<Due> queue : queues) {
      for (Due due : takeDue(queue, now)) {
        if (due.waiter.beat()) {
          int beats = Math.min(due.beats + 1, queues.size() - 1);
          add(beats, due.waiter, beats, now);
        }
      }
    }
  }

  private synchronized void add(int gap, Waiter waiter, int beats, long now) {
    queues.get(gap).add(new Due(now + beatGap(gap), waiter, beats));
  }

  private synchronized List<Due> takeDue(Queue<Due> queue, long now) {
    List<Due> due = new ArrayList<>();
    while (!queue.isEmpty() && queue.element().at <= now) {
      due.add(queue.remove());
    }
    return due;
  }
}
