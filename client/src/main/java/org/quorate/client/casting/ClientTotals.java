package org.quorate.client.casting;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Totals over all of a client's voters, for reports. No decision reads them. */
final class ClientTotals {
  enum Event {
    OPENS,
    SEALER_HEDGES,
    BUSY_SEALERS,
    DIRECT_MASKS,
    DIRECT_POSTS,
    BAD_NOTES,
    RESTARTS,
    ROUNDS_FAILED,
    LIES_CAUGHT,
    BALLOTS_MADE,
    STANDBY_SLOTS,
    CLEAR_SLOTS,
    BOARD_REQUESTS,
    BOARD_HEDGES,
    BOARD_FAILURES,
    SPILLED_POSTS,
    RETRIES_HELD,
    // Microseconds spent in each stage, summed over voters and their retries.
    ENTER_US,
    OPEN_US,
    MASKS_US,
    SEAL_US,
    POST_US
  }

  private final Map<Event, LongAdder> totals = new EnumMap<>(Event.class);

  ClientTotals() {
    for (Event event : Event.values()) {
      totals.put(event, new LongAdder());
    }
  }

  void count(Event event) {
    add(event, 1);
  }

  /** Adds the time since {@code began}, a value of {@link System#nanoTime}. */
  void time(Event stage, long began) {
    add(stage, TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - began));
  }

  void add(Event event, long amount) {
    Objects.requireNonNull(totals.get(event)).add(amount);
  }

  Map<String, Long> snapshot() {
    Map<String, Long> named = new LinkedHashMap<>();
    totals.forEach((event, total) -> named.put(event.name().toLowerCase(Locale.ROOT), total.sum()));
    return named;
  }
}
