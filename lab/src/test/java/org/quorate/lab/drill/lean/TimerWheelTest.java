package org.quorate.lab.drill.lean;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
  private static final long MS = 1_000_000;

  /** Some are due after more than one turn of the wheel, and the clock passes through zero. */
  @Test
  void eachTimerRunsInItsMillisecondAndInOrderUnlessCancelled() {
    Random random = new Random(1);
    long start = -50_000 * MS;
    TimerWheel wheel = new TimerWheel(start);
    Map<Long, List<Integer>> expected = new TreeMap<>();
    List<Integer> ran = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      int number = i;
      long due = start + random.nextInt(100_000) * MS;
      var timer = new TimerWheel.Timer(due - random.nextLong(MS), () -> ran.add(number));
      wheel.add(timer);
      if (i % 3 == 0) {
        timer.cancel();
      } else {
        expected.computeIfAbsent(due, _ -> new ArrayList<>()).add(number);
      }
    }

    Map<Long, List<Integer>> seen = new TreeMap<>();
    for (long now = start; now <= start + 100_000 * MS; now += wheel.idleMillis() * MS) {
      for (Runnable task; (task = wheel.takeDue(now)) != null; ) {
        task.run();
        seen.computeIfAbsent(now, _ -> new ArrayList<>()).add(ran.getLast());
      }
    }

    assertEquals(expected, seen);
  }
}
