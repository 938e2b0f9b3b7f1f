package org.quorate.lab.crowd;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Faults with round trips of 60 ms, on servers that have little CPU to spare. */
final class TightScenarios {
  private static final int BEGINS = 45;

  /** The load at which healthy servers are about 85% busy. */
  private static final double BUSY = 0.77;

  private TightScenarios() {}

  static Map<String, Consumer<Setting>> all() {
    Map<String, Consumer<Setting>> all = new LinkedHashMap<>();
    all.put("tight-one-paused", s -> paused(s, FarScenarios.ONE, BUSY));
    all.put("tight-three-paused", s -> paused(s, FarScenarios.THREE, 0.5));
    all.put("tight-board-stall", TightScenarios::boardStall);
    return all;
  }

  static Setting boardStall(Setting s) {
    Consumer<Crowd> toggle = crowd -> crowd.board.hasQuorum ^= true;
    return evening(s, BUSY, 3).at(BEGINS, toggle).at(BEGINS + 3, toggle);
  }

  private static Setting paused(Setting s, List<Integer> sites, double load) {
    return FarScenarios.strike(
        evening(s, load, 25), sites, FarScenarios.PAUSE, BEGINS, BEGINS + 25);
  }

  /** Members read for 12 to 38 s, so their tickets are of very different ages when they open. */
  private static Setting evening(Setting s, double load, int faultSeconds) {
    int ends = BEGINS + faultSeconds;
    FarScenarios.distant(s).reading = 25_000;
    s.sockets = 16_000 * s.cores;
    return s.arrive(ends + 25, load * s.capacity())
        .window("healthy", BEGINS - 7, BEGINS - 2)
        .window("fault", BEGINS, ends)
        .window("from 5 s after it", ends + 5, ends + 25);
  }
}
