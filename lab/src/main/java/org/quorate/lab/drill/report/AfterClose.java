package org.quorate.lab.drill.report;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.AttemptRecord.Kind;
import org.quorate.lab.drill.history.AttemptRecord.Outcome;

/**
 * How the close reached the members. A time is null if it concerns nobody, or somebody who is lost.
 *
 * @param waiting attempts that had been cast and had no answer when the close was ordered
 * @param refusedInTime voters who had pressed Cast by then, and were told that voting had closed
 * @param refusedEarly those of them who had pressed it more than 2 s before
 * @param lastAnswerS from the order to the last of their answers
 * @param longestLaterWaitS the longest wait of an attempt that was cast after the order
 * @param lost attempts that never got an answer
 * @param ballotsWithoutReceipt counted ballots whose owner holds no receipt
 */
public record AfterClose(
    long waiting,
    long refusedInTime,
    long refusedEarly,
    @Nullable Double lastAnswerS,
    @Nullable Double longestLaterWaitS,
    long lost,
    long ballotsWithoutReceipt) {

  private static final int EARLY_MS = 2000;

  static AfterClose of(List<AttemptRecord> scheduled, long closeMs, int[] memberAt) {
    List<AttemptRecord> history = asPlayed(scheduled, closeMs);
    List<AttemptRecord> waiting =
        history.stream().filter(a -> a.castMs() < closeMs && a.endedMs() >= closeMs).toList();
    List<AttemptRecord> later = history.stream().filter(a -> a.castMs() >= closeMs).toList();
    BitSet holders = new BitSet();
    history.stream().filter(AttemptRecord::hasReceipt).forEach(a -> holders.set(a.member()));
    return new AfterClose(
        waiting.size(),
        refused(history, closeMs),
        refused(history, closeMs - EARLY_MS),
        longest(waiting, a -> a.endedMs() - closeMs),
        longest(later, AttemptRecord::waitMs),
        history.stream().filter(AttemptRecord::isLost).count(),
        IntStream.of(memberAt).filter(member -> member >= 0 && !holders.get(member)).count());
  }

  /**
   * A repeat is not cast until its member's first visit has ended, which may be after the close.
   */
  private static List<AttemptRecord> asPlayed(List<AttemptRecord> scheduled, long closeMs) {
    Map<Integer, Integer> firstEnded = new HashMap<>();
    for (AttemptRecord a : scheduled) {
      if ((a.kind() == Kind.FIRST || a.kind() == Kind.RACE) && a.endedMs() >= closeMs) {
        firstEnded.merge(a.member(), a.endedMs(), Math::max);
      }
    }
    return scheduled.stream()
        .map(a -> a.kind() == Kind.REPEAT ? castFrom(a, firstEnded.getOrDefault(a.member(), 0)) : a)
        .toList();
  }

  private static AttemptRecord castFrom(AttemptRecord a, int earliestMs) {
    int castMs = Math.max(a.castMs(), Math.min(earliestMs, a.endedMs()));
    return new AttemptRecord(
        a.member(),
        a.kind(),
        a.answers(),
        a.arrivedMs(),
        castMs,
        a.endedMs(),
        a.outcome(),
        a.position());
  }

  private static long refused(List<AttemptRecord> history, long castBeforeMs) {
    return history.stream()
        .filter(
            a ->
                a.kind() == Kind.FIRST
                    && a.outcome() == Outcome.CLOSED
                    && a.castMs() < castBeforeMs)
        .count();
  }

  private static @Nullable Double longest(
      List<AttemptRecord> attempts, ToLongFunction<AttemptRecord> millis) {
    return attempts.isEmpty() || attempts.stream().anyMatch(AttemptRecord::isLost)
        ? null
        : attempts.stream().mapToLong(millis).max().orElseThrow() / 1000.0;
  }
}
