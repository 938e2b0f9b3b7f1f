package org.quorate.results.scrutiny;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionCount.Decision;

/**
 * The fewest further ballots that could change a question's decisions, if all went one way. A court
 * sets it against the members who were shut out. With weights, it is their weight.
 */
final class DecisionMargin {
  /** Above any roll's weight, and small enough to add to one. */
  private static final long BEYOND_ANY_ROLL = 1L << 60;

  private DecisionMargin() {}

  /** Empty without a quorum, by Schulze's rule, and if no number of ballots changes anything. */
  static Optional<Long> of(QuestionCount count) {
    if (count.decisions().contains(Decision.NOT_QUORATE)) {
      return Optional.empty();
    }
    return switch (count.rule().method()) {
      case VOTES ->
          IntStream.range(0, count.votes().size())
              .mapToObj(box -> fewestFor(count, box))
              .filter(ballots -> ballots < BEYOND_ANY_ROLL)
              .min(Comparator.naturalOrder());
      case SCORE -> byPoints(count, count.rule().topScore());
      case BORDA -> byPoints(count, count.votes().size() - 1);
      case SCHULZE -> Optional.empty();
    };
  }

  /** More votes in one box only help that answer and hurt the others, so a search finds it. */
  private static long fewestFor(QuestionCount count, int box) {
    List<Decision> now = decisionsWith(count, box, 0);
    long same = 0;
    long changes = BEYOND_ANY_ROLL;
    while (changes - same > 1) {
      long middle = same + (changes - same) / 2;
      if (decisionsWith(count, box, middle).equals(now)) {
        same = middle;
      } else {
        changes = middle;
      }
    }
    return changes;
  }

  private static List<Decision> decisionsWith(QuestionCount count, int box, long more) {
    List<Long> counts = new ArrayList<>(count.votes());
    counts.set(box, counts.get(box) + more);
    counts.add(count.abstain());
    long cast = count.voting() + count.abstain() + more;
    return QuestionCount.of(count.rule(), cast, counts, true).decisions();
  }

  /** Until the first who has no place is level with the last who has one. */
  private static Optional<Long> byPoints(QuestionCount count, long mostForOneBallot) {
    List<Long> points = count.byVotes().stream().map(count.votes()::get).toList();
    int places = count.rule().choose();
    return places >= points.size()
        ? Optional.empty()
        : Optional.of(
            Math.max(
                1, Math.ceilDiv(points.get(places - 1) - points.get(places), mostForOneBallot)));
  }
}
