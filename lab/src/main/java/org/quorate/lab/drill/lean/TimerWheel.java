package org.quorate.lab.drill.lean;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's timers, in a slot for each millisecond. Setting or cancelling one takes the same
 * time however many wait, where a heap took a tenth of a loop's time in a backlog. Times are
 * nanoseconds.
 */
final class TimerWheel {
  private static final int SLOTS = 1 << 15;
  private static final long MILLISECOND = 1_000_000;
  private static final int LONGEST_IDLE_MS = 200;

  /** A link in a slot's ring. */
  static final class Timer {
    private final long tick;
    private final Runnable task;
    private Timer previous = this;
    private Timer next = this;
    private boolean cancelled;

    Timer(long due, Runnable task) {
      tick = Math.ceilDiv(due, MILLISECOND);
      this.task = task;
    }

    void cancel() {
      cancelled = true;
      unlink();
    }

    private void unlink() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }

    private void append(Timer last) {
      last.previous = previous;
      last.next = this;
      previous.next = last;
      previous = last;
    }

    private boolean isAlone() {
      return next.equals(this);
    }
  }

  private final Timer[] slots = new Timer[SLOTS];
  private final Timer due = new Timer(0, () -> {});

  /** The last millisecond whose timers have been moved to {@link #due}. */
  private long tick;

  TimerWheel(long now) {
    Arrays.setAll(slots, _ -> new Timer(0, () -> {}));
    tick = Math.floorDiv(now, MILLISECOND);
  }

  void add(Timer timer) {
    if (!timer.cancelled) {
      (timer.tick <= tick ? due : slot(timer.tick)).append(timer);
    }
  }

  /** The task of the next timer that is due, if there is one. */
  @Nullable Runnable takeDue(long now) {
    while (due.isAlone() && tick < Math.floorDiv(now, MILLISECOND)) {
      Timer ring = slot(++tick);
      for (Timer timer = ring.next, after; !timer.equals(ring); timer = after) {
        after = timer.next;
        if (timer.tick <= tick) {
          timer.unlink();
          due.append(timer);
        }
      }
    }
    Timer first = due.next;
    first.unlink();
    return first.equals(due) ? null : first.task;
  }

  /** After {@link #takeDue} has given nothing, no timer is due for so long, which is 1 at least. */
  int idleMillis() {
    int millis = 1;
    while (millis < LONGEST_IDLE_MS && slot(tick + millis).isAlone()) {
      millis++;
    }
    return millis;
  }

  private Timer slot(long at) {
    return slots[(int) (at & (SLOTS - 1))];
  }
}
