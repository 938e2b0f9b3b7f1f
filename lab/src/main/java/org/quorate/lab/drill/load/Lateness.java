package org.quorate.lab.drill.load;

import java.util.ArrayList;
import java.util.List;

/**
 * How far a generator is behind its schedule. It times what voters do by the clock: coming,
 * reviewing and pressing Cast. Those wait for all other work, so nothing else is later.
 */
final class Lateness {
  private final List<Integer> mostMs = new ArrayList<>();

  /** What was due then is only done now. It was late in each second between the two. */
  synchronized void note(long dueMicros, int nowMs) {
    int dueMs = (int) (dueMicros / 1000);
    while (mostMs.size() <= nowMs / 1000) {
      mostMs.add(0);
    }
    for (int second = dueMs / 1000; second <= nowMs / 1000; second++) {
      int late = Math.min(nowMs, (second + 1) * 1000) - dueMs;
      mostMs.set(second, Math.max(mostMs.get(second), late));
    }
  }

  /** For each second of the load, the most milliseconds by which it was behind. */
  synchronized List<Integer> bySecond() {
    return List.copyOf(mostMs);
  }
}
