package org.quorate.lab.crowd;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Virtual time, in milliseconds from zero. What is due in one millisecond runs in order. */
final class VirtualTime {
  private final List<@Nullable List<Runnable>> due = new ArrayList<>();
  private int now;

  int now() {
    return now;
  }

  void after(long delay, Runnable event) {
    int at = Math.toIntExact(now + Math.max(0, delay));
    while (due.size() <= at) {
      due.add(null);
    }
    List<Runnable> events = due.get(at);
    if (events == null) {
      events = new ArrayList<>();
      due.set(at, events);
    }
    events.add(event);
  }

  /** Runs this millisecond's events, and moves on to the next. */
  void step() {
    List<Runnable> events = now < due.size() ? due.get(now) : null;
    if (events != null) {
      for (int i = 0; i < events.size(); i++) {
        events.get(i).run();
      }
      due.set(now, null);
    }
    now++;
  }
}
