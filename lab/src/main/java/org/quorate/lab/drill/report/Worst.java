package org.quorate.lab.drill.report;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.history.AttemptRecord;

/**
 * The longest waits of some voters who cast before the close. A wait ends with any answer, or when
 * the drill gives her up, so neither a refusal nor a loss improves it.
 *
 * @param fromS where the 5 s with the highest p99 begin, by the time of Cast
 * @param waits of those who cast in them
 * @param longestMs the longest wait at any time
 */
public record Worst(int fromS, Waits waits, int longestMs) {
  private static final int WINDOW_S = 5;

  /** Null if none of them cast before the close. */
  static @Nullable Worst of(List<AttemptRecord> voters, long closeMs) {
    TreeMap<Integer, List<AttemptRecord>> bySecond =
        voters.stream()
            .filter(voter -> voter.castMs() < closeMs)
            .collect(
                Collectors.groupingBy(a -> a.castMs() / 1000, TreeMap::new, Collectors.toList()));
    if (bySecond.isEmpty()) {
      return null;
    }
    int longest = waits(bySecond).max().orElseThrow();
    int first = bySecond.firstKey();
    return IntStream.rangeClosed(first, Math.max(first, bySecond.lastKey() + 1 - WINDOW_S))
        .mapToObj(
            from ->
                new Worst(
                    from, Waits.ofMillis(waits(bySecond.subMap(from, from + WINDOW_S))), longest))
        .max(Comparator.comparingInt(worst -> worst.waits.p99Ms()))
        .orElseThrow();
  }

  private static IntStream waits(Map<Integer, List<AttemptRecord>> seconds) {
    return seconds.values().stream().flatMap(List::stream).mapToInt(AttemptRecord::waitMs);
  }
}
