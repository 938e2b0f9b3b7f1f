package org.quorate.authority.line;

import static org.quorate.protocol.line.CastingLimits.ACKS;
import static org.quorate.protocol.line.CastingLimits.ACK_GAP;
import static org.quorate.protocol.line.CastingLimits.TICK;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Says when a server acks the posts that it still holds again. So a member notices that it has
 * stopped, without waiting as long as the slowest receipt takes.
 *
 * @param <T> a post
 */
public final class RepeatedAcks<T> {
  private record Acked<T>(T post, long at, int times) {}

  private final Queue<Acked<T>> byAge = new ArrayDeque<>();

  /** This post has had its first ack. */
  public void add(T post, long now) {
    byAge.add(new Acked<>(post, now, 1));
  }

  /** Call it at every tick, and ack the posts that it gives. */
  public List<T> takeDue(Predicate<T> isHeld, long now) {
    List<T> due = new ArrayList<>();
    while (!byAge.isEmpty() && now - byAge.element().at > ACK_GAP - TICK) {
      Acked<T> last = byAge.remove();
      if (isHeld.test(last.post)) {
        due.add(last.post);
        if (last.times + 1 < ACKS) {
          byAge.add(new Acked<>(last.post, now, last.times + 1));
        }
      }
    }
    return due;
  }
}
