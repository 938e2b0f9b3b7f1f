package org.quorate.lab.drill.report;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.lab.drill.history.AttemptRecord;

/** Exact nearest-rank percentiles of the wait from the scheduled Cast to the verified receipt. */
public record Waits(int count, int p50Ms, int p99Ms, int p999Ms, int maxMs) {
  public static Waits of(Stream<AttemptRecord> attempts) {
    return ofMillis(attempts.filter(AttemptRecord::hasReceipt).mapToInt(AttemptRecord::waitMs));
  }

  static Waits ofMillis(IntStream waits) {
    int[] sorted = waits.sorted().toArray();
    return new Waits(
        sorted.length, rank(sorted, 500), rank(sorted, 990), rank(sorted, 999), rank(sorted, 1000));
  }

  private static int rank(int[] sorted, long perMille) {
    return sorted.length == 0 ? 0 : sorted[(int) Math.ceilDiv(sorted.length * perMille, 1000) - 1];
  }
}
