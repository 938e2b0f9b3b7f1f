package org.quorate.authority.issuing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Authentic opens that have seats, and await a round. Members who have pressed Cast take turns with
 * those who have not. The seats bound it.
 */
final class OpenQueue {
  /** {@code freeSeat} gives back the seat that she holds. */
  record Seated(Entrant entrant, Runnable freeSeat, long since) {}

  private final Queue<Seated> cast = new ArrayDeque<>();
  private final Queue<Seated> ahead = new ArrayDeque<>();
  private boolean castsTurn;

  void add(Seated open) {
    (open.entrant.waiting().ahead ? ahead : cast).add(open);
  }

  int size() {
    return cast.size() + ahead.size();
  }

  List<Seated> take(int most) {
    List<Seated> taken = new ArrayList<>();
    while (taken.size() < most && size() > 0) {
      castsTurn = ahead.isEmpty() || (!castsTurn && !cast.isEmpty());
      taken.add((castsTurn ? cast : ahead).remove());
    }
    return taken;
  }

  long longestWait(long now) {
    return Math.max(waited(cast, now), waited(ahead, now));
  }

  private static long waited(Queue<Seated> queue, long now) {
    return queue.isEmpty() ? 0 : now - queue.element().since;
  }
}
