package org.quorate.lab.drill.report;

import static org.quorate.net.Metrics.TIMER_BUCKETS_MS;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts of times, in the buckets of the nodes' timers. The last count is of all longer times. */
public record Histogram(List<Long> counts) {
  public static int bucketOf(double millis) {
    int bucket = 0;
    while (bucket < TIMER_BUCKETS_MS.size() && millis > TIMER_BUCKETS_MS.get(bucket)) {
      bucket++;
    }
    return bucket;
  }

  public Histogram plus(Histogram other) {
    return new Histogram(
        IntStream.range(0, counts.size())
            .mapToObj(i -> counts.get(i) + other.counts.get(i))
            .toList());
  }

  /** What was added to the earlier counts. Counts that fell have begun again, and are all new. */
  public Histogram since(Histogram earlier) {
    List<Long> added =
        IntStream.range(0, counts.size())
            .mapToObj(i -> counts.get(i) - earlier.counts.get(i))
            .toList();
    return added.stream().anyMatch(count -> count < 0) ? this : new Histogram(added);
  }

  long total() {
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  /** The upper end of the bucket that this share of the times reaches; null for the last. */
  @Nullable Integer atMostMs(double share) {
    long reached = 0;
    for (int bucket = 0; bucket < TIMER_BUCKETS_MS.size(); bucket++) {
      reached += counts.get(bucket);
      if (reached >= share * total()) {
        return TIMER_BUCKETS_MS.get(bucket);
      }
    }
    return null;
  }
}
