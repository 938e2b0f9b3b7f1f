package org.quorate.desk.prepare;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.QuestionCount.Decision;
import org.quorate.results.QuestionResult;

/**
 * What a second vote on one question would be among.
 *
 * @param options their places on the first ballot, in its order. A motion has none
 * @param places how many of them would win
 * @param isNeeded whether the first vote left something undecided
 */
public record RunOff(QuestionResult question, List<Integer> options, int places, boolean isNeeded) {
  /**
   * Those who won stand no more. If any are tied, they stand alone. Otherwise the leaders do: two
   * for each open place, and all who are level with the last of those. A vote that was not quorate
   * shows no leaders, so all stand again. Where every place was won, all are taken as open.
   */
  static Optional<RunOff> of(QuestionResult question) {
    List<QuestionResult.Option> all = question.options();
    if (all == null) {
      boolean isDecided =
          question.decision() == Decision.CARRIED || question.decision() == Decision.LOST;
      return isDecided ? Optional.empty() : Optional.of(new RunOff(question, List.of(), 1, true));
    }
    int seats = Objects.requireNonNull(question.choose());
    int open = seats - those(all, one -> one.decision() == Decision.CARRIED).size();
    List<Integer> tied = those(all, one -> one.decision() == Decision.TIED);
    if (!tied.isEmpty()) {
      // A place above the tie can be open too, if its leader lacks the majority.
      long level = all.get(tied.getFirst()).votes();
      List<Integer> standing = those(all, one -> !one.carried() && one.votes() >= level);
      return Optional.of(new RunOff(question, standing, open, true));
    }
    int places = open > 0 ? open : seats;
    Predicate<QuestionResult.Option> stands = one -> open == 0 || !one.carried();
    long least =
        all.getFirst().decision() == Decision.NOT_QUORATE
            ? 0
            : all.stream()
                .filter(stands)
                .map(QuestionResult.Option::votes)
                .sorted(Comparator.reverseOrder())
                .limit(2L * places)
                .min(Comparator.naturalOrder())
                .orElse(0L);
    List<Integer> leaders = those(all, stands.and(one -> one.votes() >= least));
    return Optional.of(new RunOff(question, leaders, places, open > 0));
  }

  private static List<Integer> those(
      List<QuestionResult.Option> all, Predicate<QuestionResult.Option> test) {
    return IntStream.range(0, all.size()).filter(o -> test.test(all.get(o))).boxed().toList();
  }

  public List<String> names() {
    return options.stream()
        .map(o -> Objects.requireNonNull(question.options()).get(o).text())
        .toList();
  }
}
