package org.quorate.lab.drill.report;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.report.Timeline.Span;

/**
 * How members were served while many waited. There is a backlog while more have cast and have no
 * answer than the run's best rate serves in a second. The rates leave out time with no quorum and
 * time after the close, and are null if no 5 s with a backlog remain.
 *
 * @param bestPerS the most receipts a second that the run kept up, which stands for its capacity
 * @param largest the most who waited at once
 * @param lowestReceiptsPerS in any 5 s with a backlog throughout
 * @param lowestAtS when those 5 s began
 * @param meanReceiptsPerS over all such 5 s
 * @param p99Ms of the waits for any answer, of all who cast before the close
 * @param strictP99Ms the same, had they been served in the order of Cast at the run's best rate
 * @param shareInOrder of them, those answered within twice their wait in strict order plus 5 s
 */
public record Backlog(
    double bestPerS,
    int largest,
    @Nullable Double lowestReceiptsPerS,
    @Nullable Integer lowestAtS,
    @Nullable Double meanReceiptsPerS,
    int p99Ms,
    int strictP99Ms,
    double shareInOrder) {

  private static final int WINDOW_S = 5;
  private static final int SLACK_MS = 5000;

  static Backlog of(
      List<AttemptRecord> voters,
      List<Report.Second> seconds,
      double bestPerS,
      List<Span> outages,
      double closeS) {
    int[] waiting = waitingAtEachSecond(voters, seconds.size());
    IntPredicate behind =
        s ->
            Math.min(waiting[s], waiting[s + 1]) > bestPerS
                && s + 1 <= closeS
                && outages.stream().noneMatch(o -> o.fromS() < s + 1 && s < o.toS());
    Map<Integer, Double> rates = new TreeMap<>();
    for (int s = 0; s + WINDOW_S <= seconds.size(); s++) {
      if (IntStream.range(s, s + WINDOW_S).allMatch(behind)) {
        int sum = seconds.subList(s, s + WINDOW_S).stream().mapToInt(Report.Second::receipts).sum();
        rates.put(s, (double) sum / WINDOW_S);
      }
    }
    var lowest = rates.entrySet().stream().min(Map.Entry.comparingByValue());
    List<AttemptRecord> line =
        Reports.castIn(new Span(0, closeS), voters)
            .sorted(Comparator.comparingInt(AttemptRecord::castMs))
            .toList();
    int[] strict = strictWaits(line, bestPerS, outages, closeS);
    long inOrder =
        IntStream.range(0, strict.length)
            .filter(i -> !line.get(i).isLost() && line.get(i).waitMs() <= 2L * strict[i] + SLACK_MS)
            .count();
    return new Backlog(
        Reports.round(bestPerS),
        IntStream.of(waiting).max().orElse(0),
        lowest.map(Map.Entry::getValue).orElse(null),
        lowest.map(Map.Entry::getKey).orElse(null),
        rates.isEmpty()
            ? null
            : Reports.round(rates.values().stream().collect(Collectors.averagingDouble(r -> r))),
        Waits.ofMillis(line.stream().mapToInt(AttemptRecord::waitMs)).p99Ms(),
        Waits.ofMillis(IntStream.of(strict)).p99Ms(),
        line.isEmpty() ? 1 : Math.floor(1e4 * inOrder / line.size()) / 1e4);
  }

  private static int[] waitingAtEachSecond(List<AttemptRecord> voters, int seconds) {
    int[] waiting = new int[seconds + 1];
    for (AttemptRecord voter : voters) {
      if (voter.waitMs() > 0) {
        waiting[Math.ceilDiv(voter.castMs(), 1000)]++;
        waiting[Math.ceilDiv(voter.endedMs(), 1000)]--;
      }
    }
    Arrays.parallelPrefix(waiting, Integer::sum);
    return waiting;
  }

  /** One queue that stands still without a quorum. The close answers all who are left in it. */
  private static int[] strictWaits(
      List<AttemptRecord> line, double perS, List<Span> outages, double closeS) {
    int[] waits = new int[line.size()];
    double freeS = 0;
    for (int i = 0; i < waits.length; i++) {
      double castS = line.get(i).castMs() / 1000.0;
      freeS = Math.max(freeS, castS);
      for (Span outage : outages) {
        freeS = outage.contains(freeS) ? outage.toS() : freeS;
      }
      freeS += 1 / perS;
      waits[i] = (int) Math.round((Math.min(freeS, closeS) - castS) * 1000);
    }
    return waits;
  }
}
