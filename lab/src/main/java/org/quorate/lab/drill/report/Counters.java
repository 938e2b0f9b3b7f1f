package org.quorate.lab.drill.report;

import java.util.Map;

/** The names in {@code client_counters} that the report reads, and how generators' counts join. */
public final class Counters {
  public static final String VISITS = "home_visits";
  public static final String CONNECTIONS = "home_connections";
  public static final String HANDSHAKES = "home_handshakes";
  public static final String MAX_CONNECTIONS = "home_max_connections";
  public static final String MAX_LAG_MS = "generator_max_lag_ms";
  public static final String MAX_SOCKETS = "generator_max_lean_sockets";
  static final String STANDBY_SLOTS = "standby_slots";

  private Counters() {}

  /** Adds one generator's count to the totals, or keeps the larger if it is a maximum. */
  public static void join(Map<String, Long> totals, String name, long count) {
    boolean maximum =
        name.equals(MAX_CONNECTIONS) || name.equals(MAX_LAG_MS) || name.equals(MAX_SOCKETS);
    totals.merge(name, count, maximum ? Math::max : Long::sum);
  }
}
