package org.quorate.group;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.quorate.group.CountSearch.Target;

/**
 * Times the search for the counts of 18 plain questions, first with no table and then with one. The
 * arguments are the ballots, the sections, whose sizes fall as 1, 1/2, 1/3 and so on, the answers
 * in a lane, and the threads.
 *
 * <pre>
 * java --add-modules=jdk.incubator.vector -cp group/target/classes:group/target/test-classes \
 *     org.quorate.group.CountSearchBenchmark 4200000 1 2 1
 * </pre>
 */
final class CountSearchBenchmark {
  private static final int QUESTIONS = 18;
  private static final int TALLIES = 9;

  private final Random random = new Random();
  private final long ballots;
  private final int sections;
  private final int digits;
  private final int threads;
  private final int bits;

  private CountSearchBenchmark(String[] args) {
    ballots = Long.parseLong(args[0]);
    sections = Integer.parseInt(args[1]);
    digits = Integer.parseInt(args[2]);
    threads = Integer.parseInt(args[3]);
    bits = Long.SIZE - Long.numberOfLeadingZeros(ballots);
  }

  public static void main(String[] args) {
    new CountSearchBenchmark(args).run();
  }

  private void run() {
    System.out.printf("no table: %.2f s%n", tally(new CountSearch(bits, digits, ballots)));
    CountSearch search = new CountSearch(bits, digits, ballots);
    long start = System.nanoTime();
    search.prepare(() -> false);
    System.out.printf("table: %.1f s, on %s%n", (System.nanoTime() - start) / 1e9, Group.backend());
    List<Double> times = new ArrayList<>();
    while (times.size() < TALLIES) {
      times.add(tally(search));
    }
    times.sort(null);
    System.out.printf(
        "with it: median %.2f s, worst %.2f s%n", times.get(TALLIES / 2), times.getLast());
  }

  private double tally(CountSearch search) {
    double shares = 0;
    for (int section = 1; section <= sections; section++) {
      shares += 1.0 / section;
    }
    List<Target> targets = new ArrayList<>();
    List<OptionalLong> expected = new ArrayList<>();
    for (int section = 1; section <= sections; section++) {
      long cast = (long) (ballots / shares / section);
      for (int first = 0; first < QUESTIONS; first += digits) {
        int used = Math.min(digits, QUESTIONS - first);
        long multiple = 0;
        for (int k = 0; k < used; k++) {
          multiple += random.nextLong(cast + 1) << (bits * k);
        }
        expected.add(OptionalLong.of(multiple));
        targets.add(new Target(Herd.multiples(multiple)[0], used, cast));
      }
    }
    long start = System.nanoTime();
    if (!search.find(targets, threads).equals(expected)) {
      throw new AssertionError("wrong counts");
    }
    return (System.nanoTime() - start) / 1e9;
  }
}
