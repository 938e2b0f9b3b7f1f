package org.quorate.results.scrutiny;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionRule;

class DecisionMarginTest {
  private static QuestionCount count(QuestionRule rule, long cast, Long... counts) {
    return QuestionCount.of(rule, cast, List.of(counts), true);
  }

  private static void assertMargin(long expected, QuestionCount count) {
    assertEquals(Optional.of(expected), DecisionMargin.of(count));
  }

  @Test
  void aMotionsMarginFollowsItsMajority() {
    QuestionRule half = QuestionRule.yesOrNo(false, Majority.MORE_THAN_HALF);
    assertMargin(20, count(half, 100, 60L));
    assertMargin(20, count(half, 100, 40L));
    assertMargin(1, count(half, 100, 50L));
    assertMargin(1, count(half, 0, 0L));
    QuestionRule twoThirds = QuestionRule.yesOrNo(true, Majority.atLeast(2, 3));
    // 70 of 105 is just two thirds, and 60 of 100 needs 80 of 120. Abstentions do not count.
    assertMargin(6, count(twoThirds, 150, 70L, 30L));
    assertMargin(20, count(twoThirds, 150, 60L, 40L));
  }

  @Test
  void anElectionsMarginIsAtTheLastPlace() {
    List<String> names = List.of("A", "B", "C", "D");
    QuestionRule two = QuestionRule.among(names, 2, Majority.PLURALITY);
    assertMargin(7, count(two, 100, 90L, 41L, 34L, 3L, 0L));
    assertMargin(1, count(two, 100, 90L, 41L, 41L, 3L, 0L));
    // The leader loses her majority before anyone overtakes her.
    QuestionRule overHalf = QuestionRule.among(names, 1, Majority.MORE_THAN_HALF);
    assertMargin(4, count(overHalf, 100, 52L, 20L, 20L, 8L));
  }

  @Test
  void pointsAreDividedByWhatOneBallotCanGive() {
    QuestionRule scored = QuestionRule.counted(CountingMethod.SCORE, List.of("A", "B", "C"), 1, 5);
    List<QuestionCount.Decision> first =
        List.of(
            QuestionCount.Decision.LOST,
            QuestionCount.Decision.CARRIED,
            QuestionCount.Decision.LOST);
    assertMargin(3, new QuestionCount(scored, List.of(89L, 100L, 2L), 30, 0, first, List.of(), 0));
  }

  @Test
  void thereIsNoneWithoutAQuorumOrAWayToWin() {
    QuestionRule half = QuestionRule.yesOrNo(false, Majority.MORE_THAN_HALF);
    assertEquals(
        Optional.empty(), DecisionMargin.of(QuestionCount.of(half, 9, List.of(6L), false)));
    QuestionRule all = QuestionRule.yesOrNo(false, Majority.atLeast(1, 1));
    assertEquals(Optional.empty(), DecisionMargin.of(count(all, 9, 8L)));
  }
}
