package org.quorate.protocol.definition;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuestionCountTest {
  @ParameterizedTest
  @CsvSource({
    // numerator, denominator, at least, yes, no, abstain
    "1,2,false, 3,2,100, CARRIED",
    "1,2,false, 3,3,1, TIED",
    "1,2,false, 2,3,0, LOST",
    "1,2,true, 3,3,1, CARRIED",
    "2,3,true, 2,1,50, CARRIED",
    "2,3,true, 617,383,0, LOST",
    "2,3,true, 1399999999,700000000,0, LOST",
    "2,3,true, 1400000000,700000000,0, CARRIED",
    "2,3,true, 5,5,0, LOST",
    "2,3,true, 0,0,9, NO_VOTES",
    "1,2,false, 0,0,0, NO_VOTES",
    "1,1,true, 9,0,1, CARRIED"
  })
  void aMotionNeedsItsMajorityOfThoseWhoDoNotAbstain(
      int numerator,
      int denominator,
      boolean atLeast,
      long yes,
      long no,
      long abstain,
      QuestionCount.Decision decision) {
    QuestionRule rule = QuestionRule.yesOrNo(true, new Majority(numerator, denominator, atLeast));
    QuestionCount count = QuestionCount.of(rule, yes + no + abstain, List.of(yes, no), true);
    assertEquals(List.of(decision), count.decisions());
    assertEquals(abstain, count.abstain());
  }

  @ParameterizedTest
  @CsvSource({
    // choose, plurality, ballots, each option's votes and then any abstentions
    "1,true, 10, 4 3 2, [carried; lost; lost]",
    "1,false, 10, 4 3 2, [lost; lost; lost]",
    "1,false, 10, 4 2 1, [carried; lost; lost]",
    "1,false, 10, 5 5 0, [tied; tied; lost]",
    "1,false, 0, 0 0 0, [no votes; no votes; no votes]",
    "2,true, 10, 7 4 4 0, [carried; tied; tied]",
    "2,true, 10, 6 6 4 0, [carried; carried; lost]",
    "2,true, 10, 9 0 0 1, [carried; lost; lost]",
    "2,false, 10, 7 4 3 2, [carried; lost; lost]",
    "2,false, 10, 7 4 3 3, [carried; carried; lost]"
  })
  void anOptionNeedsAPlaceAndItsMajority(
      int choose, boolean plurality, long ballots, String votes, String decisions) {
    QuestionRule rule =
        QuestionRule.among(
            List.of("a", "b", "c"),
            choose,
            plurality ? Majority.PLURALITY : Majority.MORE_THAN_HALF);
    List<Long> counts = Arrays.stream(votes.split(" ")).map(Long::valueOf).toList();
    assertEquals(
        decisions.replace(';', ','),
        QuestionCount.of(rule, ballots, counts, true).decisions().toString());
  }
}
