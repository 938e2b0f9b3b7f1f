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
    all.put("tight-uneven", s -> uneven(s, 0.52));
    all.put("tight-uneven-over", s -> uneven(s, 0.7));
    all.put("tight-restarts", TightScenarios::restarts);
    return all;
  }

  static Setting boardStall(Setting s) {
    Consumer<Crowd> toggle = crowd -> crowd.board.hasQuorum ^= true;
    return evening(s, BUSY, 3).at(BEGINS, toggle).at(BEGINS + 3, toggle);
  }

  /**
   * As on rented machines: each authority has three servers, whose speeds differ and drift, and
   * which stop for tens of ms. Three sites then pause for 25 s.
   */
  static Setting uneven(Setting s, double load) {
    FarScenarios.distant(s).speed = 0.7 * s.servers / 3;
    s.servers = 3;
    s.sockets = 6_000 * s.cores;
    s.hastyShare = 0.001;
    s.reading = 12_000;
    s.boardLatency = 300;
    s.boardSpread = 0.2;
    s.deviceLag = 8;
    s.at(0, c -> c.vary(m -> drift(c, m, m.speed * c.random.nextDouble(0.6, 1.4))));
    return FarScenarios.strike(s, FarScenarios.THREE, FarScenarios.PAUSE, 25, 50)
        .arrive(55, load * s.capacity())
        .window("healthy", 18, 23)
        .window("as they fail", 24, 29)
        .window("fault", 30, 49)
        .window("after it", 50, 70);
  }

  /** Four sites restart 8 s apart and come back cold, while one authority answers no open. */
  private static void restarts(Setting s) {
    FarScenarios.distant(s).speed = 0.5;
    s.cores = 4;
    s.reading = 12_000;
    s.boardLatency = 300;
    s.boardSpread = 0.2;
    s.deviceLag = 4;
    s.arrive(52, 0.45 * s.capacity()).window("restarts", 18, 50);
    for (int i = 0; i < 4; i++) {
      var _ = FarScenarios.strike(s, List.of(7 - i), FarScenarios.KILL, 18 + 8 * i, 20 + 8 * i);
    }
    var _ = FarScenarios.strike(s, List.of(1), FarScenarios.lie(AuthorityLie.HOLDS_OPENS), 20, 45);
  }

  private static void drift(Crowd crowd, Processor machine, double usual) {
    machine.speed = usual * crowd.random.nextDouble(0.7, 1.3);
    crowd.time.after(
        crowd.random.nextInt(4_000),
        () -> {
          machine.pauses++;
          crowd.time.after(
              (long) (40 * crowd.random.nextExponential()),
              () -> {
                machine.pauses--;
                drift(crowd, machine, usual);
              });
        });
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
