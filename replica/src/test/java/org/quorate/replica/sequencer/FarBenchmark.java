package org.quorate.replica.sequencer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.quorate.replica.sequencer.FarBoard.Figures;

/**
 * Prints the waits of a {@link FarBoard}, healthy and under each fault and lie: {@code SEEDS}, and
 * then a pattern for the names of the cases to run.
 */
public final class FarBenchmark {
  private static final int DELAY_MS = 30;

  private FarBenchmark() {}

  public static void main(String[] args) {
    Map<String, LongFunction<Figures>> cases = new LinkedHashMap<>();
    for (int delayMs : List.of(1, 8, 12, DELAY_MS, 100)) {
      cases.put("healthy, " + delayMs + " ms", seed -> run(seed, delayMs, false, _ -> {}));
    }
    cases.put("healthy, uneven", seed -> run(seed, DELAY_MS, true, _ -> {}));
    cases.put("healthy, jitter", seed -> run(seed, DELAY_MS, false, world -> world.jitterMs = 15));
    for (List<Integer> struck : List.of(List.of(3), List.of(2, 3, 4))) {
      for (FarFault fault : FarFault.values()) {
        cases.put(
            struck.size() + " " + fault,
            seed -> run(seed, DELAY_MS, false, world -> fault.strike(world, struck)));
      }
      cases.put(
          struck.size() + " KILLED, uneven",
          seed -> run(seed, DELAY_MS, true, world -> FarFault.KILLED.strike(world, struck)));
    }
    for (List<Integer> dead : List.of(List.<Integer>of(), List.of(3), List.of(2, 3, 4))) {
      cases.put(dead.size() + " KILLED, crowded", seed -> crowded(seed, dead));
    }
    for (SimLiar lie : SimLiar.values()) {
      Map<Integer, SimLiar> liars = Map.of(2, lie, 3, lie, 4, lie);
      cases.put("3 lie: " + lie, seed -> lie(new FarBoard(seed, DELAY_MS, liars)));
    }
    System.out.println(
        "case: p50; p99 of the worst 5 s, mean and most; of the last 5 s;"
            + " one replica's rounds, envelopes and syncs a second");
    cases.keySet().removeIf(name -> args.length > 1 && !name.matches(args[1]));
    cases.forEach(
        (name, run) ->
            print(
                name,
                LongStream.range(0, Long.parseLong(args[0])).parallel().mapToObj(run).toList()));
  }

  private static Figures run(long seed, int delayMs, boolean uneven, Consumer<Simulation> fault) {
    FarBoard board = new FarBoard(seed, delayMs, Map.of());
    if (uneven) {
      board.scatter();
    }
    board.load(3000 + board.world.random.nextInt(700));
    fault.accept(board.world);
    return board.load(10_000);
  }

  private static Figures crowded(long seed, List<Integer> dead) {
    FarBoard board = new FarBoard(seed, DELAY_MS, Map.of());
    board.crowd();
    board.load(8000);
    FarFault.KILLED.strike(board.world, dead);
    return board.load(15_000);
  }

  private static Figures lie(FarBoard board) {
    board.world.liarsLie = false;
    board.load(3000 + board.world.random.nextInt(700));
    board.world.liarsLie = true;
    return board.load(12_000);
  }

  private static void print(String name, List<Figures> runs) {
    System.out.printf(
        "%-24s %5d %5d %5d %5d %5d %5d %5d%n",
        name,
        mean(runs, Figures::p50),
        mean(runs, Figures::worstP99),
        runs.stream().mapToLong(Figures::worstP99).max().orElseThrow(),
        mean(runs, Figures::lastP99),
        mean(runs, Figures::rounds),
        mean(runs, Figures::envelopes),
        mean(runs, Figures::syncs));
  }

  private static long mean(List<Figures> runs, ToLongFunction<Figures> figure) {
    return Math.round(runs.stream().mapToLong(figure).average().orElseThrow());
  }
}
