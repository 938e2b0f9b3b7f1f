package org.quorate.lab.drill.report;

import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.history.AttemptRecord;

/**
 * How the close reached the members. A time is null if it concerns nobody, or somebody who is lost.
 *
 * @param waiting attempts that had been cast and had no answer when the close was ordered
 * @param lastAnswerS from the order to the last of their answers
 * @param longestLaterWaitS the longest wait of an attempt that was cast after the order
 * @param lost attempts that never got an answer
 * @param ballotsWithoutReceipt counted ballots whose owner holds no receipt
 */
public record AfterClose(
    long waiting,
    @Nullable Double lastAnswerS,
    @Nullable Double longestLaterWaitS,
    long lost,
    long ballotsWithoutReceipt) {

  static AfterClose of(List<AttemptRecord> history, long closeMs, int[] memberAt) {
    List<AttemptRecord> waiting =
        history.stream().filter(a -> a.castMs() < closeMs && a.endedMs() >= closeMs).toList();
    List<AttemptRecord> later = history.stream().filter(a -> a.castMs() >= closeMs).toList();
    BitSet holders = new BitSet();
    history.stream().filter(AttemptRecord::hasReceipt).forEach(a -> holders.set(a.member()));
    return new AfterClose(
        waiting.size(),
        longest(waiting, a -> a.endedMs() - closeMs),
        longest(later, AttemptRecord::waitMs),
        history.stream().filter(AttemptRecord::isLost).count(),
        IntStream.of(memberAt).filter(member -> member >= 0 && !holders.get(member)).count());
  }

  private static @Nullable Double longest(
      List<AttemptRecord> attempts, ToLongFunction<AttemptRecord> millis) {
    return attempts.isEmpty() || attempts.stream().anyMatch(AttemptRecord::isLost)
        ? null
        : attempts.stream().mapToLong(millis).max().orElseThrow() / 1000.0;
  }
}
