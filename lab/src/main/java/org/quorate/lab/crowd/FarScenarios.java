package org.quorate.lab.crowd;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** Each fault of one site and of three, at the peak, with round trips of 60 ms. */
final class FarScenarios {
  /** What begins a fault at a site, and what ends it. */
  record Fault(ObjIntConsumer<Crowd> begin, ObjIntConsumer<Crowd> end) {}

  static final List<Integer> ONE = List.of(7);
  static final List<Integer> THREE = List.of(5, 6, 7);
  static final Fault KILL = new Fault(Crowd::kill, Crowd::restart);
  static final Fault PAUSE =
      new Fault(Scenarios.harm(m -> m.pauses++), Scenarios.harm(m -> m.pauses--));

  private static final int BEGINS = 20;
  private static final int LASTS = 20;

  private FarScenarios() {}

  static Map<String, Consumer<Setting>> all() {
    Map<String, Consumer<Setting>> all = new LinkedHashMap<>();
    all.put("far-healthy", FarScenarios::evening);
    all.put("far-spread", s -> spread(evening(s)));
    all.put("far-rolling-restarts", s -> restartInTurn(evening(s)));
    all.put("far-freezes-in-turn", s -> freezeInTurn(evening(s)));
    all.put("near-freezes-in-turn", FarScenarios::hurriedFreezes);
    for (List<Integer> sites : List.of(ONE, THREE)) {
      String far = sites.equals(ONE) ? "far-one-" : "far-three-";
      faults().forEach((name, fault) -> all.put(far + name, s -> lasting(s, sites, fault, LASTS)));
      for (int seconds : new int[] {1, 2, 4, 8}) {
        all.put(far + "paused-" + seconds + "s", s -> lasting(s, sites, PAUSE, seconds));
      }
      all.put(far + "flapping", s -> flap(evening(s), sites, BEGINS, BEGINS + LASTS));
      all.put(far + "paused-spread", s -> spread(lasting(s, sites, PAUSE, LASTS)));
    }
    return all;
  }

  /** Sites and members are far apart, the board takes about 240 ms, and a few members are hasty. */
  static Setting distant(Setting s) {
    Scenarios.far(s).boardLatency = 225;
    s.boardSpread = 0.08;
    s.hastyShare = 0.05;
    s.reading = 10_000;
    return s;
  }

  /** Her round trip to each site is from 10 to 210 ms, and she knows only the shortest. */
  static Setting spread(Setting s) {
    s.voterDelay = 5;
    s.voterSpread = 50;
    return s;
  }

  static Fault slow(int lag) {
    return new Fault(Scenarios.harm(m -> m.lag = lag), Scenarios.harm(m -> m.lag = 0));
  }

  static Fault lie(AuthorityLie lie) {
    return new Fault((c, j) -> c.tell(j, lie), (c, j) -> c.tell(j, AuthorityLie.NONE));
  }

  static Setting strike(Setting s, List<Integer> sites, Fault fault, int from, int to) {
    return s.at(from, crowd -> sites.forEach(j -> fault.begin.accept(crowd, j)))
        .at(to, crowd -> sites.forEach(j -> fault.end.accept(crowd, j)));
  }

  /** The sites stop for one second in every three. */
  static Setting flap(Setting s, List<Integer> sites, int from, int to) {
    for (int second = from; second < to; second += 3) {
      var _ = strike(s, sites, PAUSE, second, second + 1);
    }
    return s;
  }

  private static void restartInTurn(Setting s) {
    for (int site = 1; site <= Crowd.SIZES.authorities(); site++) {
      int from = BEGINS + 4 * (site - 1);
      var _ = strike(s, List.of(site), KILL, from, from + 2);
    }
  }

  /** As in workloads/freezes-in-turn.json: each site stops for about 2 s, and the stops overlap. */
  private static void freezeInTurn(Setting s) {
    List<Integer> lasts = List.of(2_000, 2_400, 1_500, 2_700, 1_800, 2_200, 2_500);
    for (int i = 0; i < lasts.size(); i++) {
      int site = i + 1;
      int from = 1_000 * BEGINS + 1_700 * i;
      s.events.add(new Setting.Event(from, crowd -> PAUSE.begin.accept(crowd, site)));
      s.events.add(new Setting.Event(from + lasts.get(i), crowd -> PAUSE.end.accept(crowd, site)));
    }
  }

  /** That workload's members too: they are close by, and all are hasty. */
  static void hurriedFreezes(Setting s) {
    s.reading = 1_500;
    s.review = 375;
    s.hastyShare = 0.05;
    freezeInTurn(s.arrive(40, Scenarios.PEAK * s.capacity()).window("healthy", 12, 18));
  }

  private static Map<String, Fault> faults() {
    Map<String, Fault> faults = new LinkedHashMap<>();
    faults.put("killed", KILL);
    faults.put("paused", PAUSE);
    // On both sides of her wait for a first beat, of a linger, of her patience and of silence.
    for (int lag : new int[] {40, 60, 100, 190, 260, 350, 500, 950, 2_000}) {
      faults.put("slow-" + lag, slow(lag));
    }
    faults.put(
        "starved", new Fault(Scenarios.harm(m -> m.speed = 0.1), Scenarios.harm(m -> m.speed = 1)));
    for (AuthorityLie lie : AuthorityLie.values()) {
      if (lie != AuthorityLie.NONE) {
        faults.put("lie-" + lie.name().toLowerCase(Locale.ROOT).replace('_', '-'), lie(lie));
      }
    }
    return faults;
  }

  private static Setting evening(Setting s) {
    return distant(s).arrive(50, Scenarios.PEAK * s.capacity()).window("healthy", 12, 18);
  }

  private static Setting lasting(Setting s, List<Integer> sites, Fault fault, int seconds) {
    int ends = BEGINS + seconds;
    return strike(evening(s), sites, fault, BEGINS, ends)
        .window("fault", BEGINS, ends)
        .window("from 5 s after it", ends + 5, ends + 10);
  }
}
