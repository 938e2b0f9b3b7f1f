package org.quorate.lab.drill.time;

import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.report.Waits;
import org.quorate.lab.drill.workload.Schedule;

/**
 * How late one load generator itself was. No wait is corrected for that.
 *
 * @param lateS in how many seconds it was over {@link #LATE_MS} behind
 * @param waits of its own voters
 * @param ofSlowest how many of the slowest 1% of all voters were its own
 * @param ofSlowestWhileLate how many of those came or waited in one of its late seconds
 * @param lateMs for each second of the load, the most by which it was behind
 */
public record GeneratorLag(
    int share,
    int mostLateMs,
    int lateS,
    Waits waits,
    int ofSlowest,
    int ofSlowestWhileLate,
    List<Integer> lateMs) {
  /** A turn of its loop and a pause of its collector are less. */
  static final int LATE_MS = 200;

  private static final int NAMED = 5;

  /** From each generator's lateness by second, in the order of the shares. */
  static List<GeneratorLag> of(List<List<Integer>> lateMs, List<AttemptRecord> voters) {
    if (lateMs.isEmpty()) {
      return List.of();
    }
    int[] waits = voters.stream().mapToInt(AttemptRecord::waitMs).sorted().toArray();
    int slowMs = waits.length == 0 ? 0 : waits[waits.length - Math.ceilDiv(waits.length, 100)];
    Map<Integer, List<AttemptRecord>> own =
        voters.stream().collect(groupingBy(one -> Schedule.shareOf(one.member(), lateMs.size())));
    return IntStream.rangeClosed(1, lateMs.size())
        .mapToObj(
            share -> of(share, lateMs.get(share - 1), own.getOrDefault(share, List.of()), slowMs))
        .toList();
  }

  private static GeneratorLag of(
      int share, List<Integer> lateMs, List<AttemptRecord> own, int slowMs) {
    List<AttemptRecord> slowest = own.stream().filter(one -> one.waitMs() >= slowMs).toList();
    return new GeneratorLag(
        share,
        lateMs.stream().reduce(0, Math::max),
        (int) lateMs.stream().filter(ms -> ms > LATE_MS).count(),
        Waits.of(own.stream()),
        slowest.size(),
        (int) slowest.stream().filter(one -> wasLateFor(one, lateMs)).count(),
        lateMs);
  }

  private static boolean wasLateFor(AttemptRecord voter, List<Integer> lateMs) {
    return IntStream.rangeClosed(
            voter.arrivedMs() / 1000, Math.min(voter.endedMs() / 1000, lateMs.size() - 1))
        .anyMatch(second -> lateMs.get(second) > LATE_MS);
  }

  /** A note for the report, if any of them fell behind. */
  public static Optional<String> note(List<GeneratorLag> all) {
    List<GeneratorLag> late =
        all.stream()
            .filter(one -> one.lateS > 0)
            .sorted(Comparator.comparingInt(GeneratorLag::mostLateMs).reversed())
            .toList();
    if (late.isEmpty()) {
      return Optional.empty();
    }
    List<String> worst =
        late.stream()
            .limit(NAMED)
            .map(
                one ->
                    "load-%d by up to %d ms, in %d s"
                        .formatted(one.share, one.mostLateMs, one.lateS))
            .toList();
    return Optional.of(
        ("%d of %d load generators fell over %d ms behind: %s. Of the %d slowest voters, %d were"
                + " there while their own generator was behind. All waits include that time.")
            .formatted(
                late.size(),
                all.size(),
                LATE_MS,
                String.join("; ", worst),
                all.stream().mapToInt(GeneratorLag::ofSlowest).sum(),
                all.stream().mapToInt(GeneratorLag::ofSlowestWhileLate).sum()));
  }
}
