package org.quorate.voter.casting;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** Totals over all of a client's voters, for reports. No decision reads them. */
final class ClientTotals {
  enum Event {
    HELLOS,
    OPENS,
    FETCHES,
    DIRECT_POSTS,
    DIRECT_LOOK_UPS,
    CANCELLED,
    LIES_CAUGHT,
    BALLOTS_MADE,
    /** Standby and escrow slots. */
    STANDBY_SLOTS,
    CLEAR_SLOTS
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

  void add(Event event, long amount) {
    Objects.requireNonNull(totals.get(event)).add(amount);
  }

  Map<String, Long> snapshot() {
    Map<String, Long> named = new LinkedHashMap<>();
    totals.forEach((event, total) -> named.put(event.name().toLowerCase(Locale.ROOT), total.sum()));
    return named;
  }
}
