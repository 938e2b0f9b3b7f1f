package org.quorate.lab.drill.load;

import java.util.List;
import org.quorate.lab.drill.workload.Arrival;

/**
 * The voters who have yet to come. They hold no file and next to no memory here, so a generator
 * that has no room leaves them here. They then come late and in order, and their waits still count
 * from when they were due.
 */
final class ArrivalQueue {
  /** The voters of about so long a time are got ready together, before the first of them comes. */
  static final long SLICE_MICROS = 500_000;

  private final List<Arrival> arrivals;
  private int next;

  /** They are in order of time. */
  ArrivalQueue(List<Arrival> arrivals) {
    this.arrivals = arrivals;
  }

  int left() {
    return arrivals.size() - next;
  }

  /** Those to get ready now, of whom there are {@code room} at most. */
  List<Arrival> take(long nowMicros, long room) {
    int from = next;
    if (comesBefore(nowMicros + SLICE_MICROS)) {
      while (next - from < room && comesBefore(nowMicros + 2 * SLICE_MICROS)) {
        next++;
      }
    }
    return arrivals.subList(from, next);
  }

  private boolean comesBefore(long micros) {
    return left() > 0 && arrivals.get(next).atMicros() < micros;
  }
}
