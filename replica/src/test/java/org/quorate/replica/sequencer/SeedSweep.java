package org.quorate.replica.sequencer;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * Runs a range of the simulator's seeds on all threads of the common pool: {@code FROM TO}, and
 * then {@code short} for short stretches.
 */
public final class SeedSweep {
  private SeedSweep() {}

  public static void main(String[] args) {
    long from = Long.parseLong(args[0]);
    long to = Long.parseLong(args[1]);
    List<Chaos.Outcome> passed =
        LongStream.range(from, to)
            .parallel()
            .mapToObj(seed -> runOrReport(seed, args.length > 2 && args[2].equals("short")))
            .filter(Objects::nonNull)
            .toList();
    System.out.printf(
        "%d of %d seeds passed: %d rounds, %d entries, %d lost disks, %d forgotten finalize votes%n",
        passed.size(),
        to - from,
        sum(passed, Chaos.Outcome::rounds),
        sum(passed, Chaos.Outcome::entries),
        sum(passed, Chaos.Outcome::disksLost),
        sum(passed, Chaos.Outcome::forgottenFinalizes));
    report("no liars", passed, run -> run.liars() == 0);
    report("liars", passed, run -> run.liars() > 0 && !run.longGrace());
    report("f liars and a long grace", passed, Chaos.Outcome::longGrace);
    System.exit(passed.size() == to - from ? 0 : 1);
  }

  private static Chaos.Outcome runOrReport(long seed, boolean shortStretches) {
    try {
      return shortStretches ? Chaos.runWithShortStretches(seed) : Chaos.run(seed);
    } catch (AssertionError e) {
      System.out.println(e.getMessage());
      return null;
    }
  }

  private static long sum(List<Chaos.Outcome> runs, ToLongFunction<Chaos.Outcome> figure) {
    return runs.stream().mapToLong(figure).sum();
  }

  private static void report(String name, List<Chaos.Outcome> runs, Predicate<Chaos.Outcome> kind) {
    long[] ms = runs.stream().filter(kind).mapToLong(Chaos.Outcome::healedMs).sorted().toArray();
    if (ms.length > 0) {
      System.out.printf(
          "%s: %d runs; ms from healing to all certified: p50 %d, p99 %d, max %d%n",
          name, ms.length, ms[ms.length / 2], ms[ms.length * 99 / 100], ms[ms.length - 1]);
    }
  }
}
