package org.quorate.protocol.paper;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.testing.KnownBug;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionCount.Decision;
import org.quorate.protocol.definition.QuestionRule;

/** B731. Stand-ins are found without the real papers, in elections so small that many tie. */
class StandInVotesTest {
  private static final List<List<Integer>> WEIGHTS =
      List.of(List.of(1), List.of(1, 1, 2, 5), List.of(100, 200, 300), List.of(1, 999_999_999));

  private final Random random = new Random(731);

  @ParameterizedTest
  @CsvSource({"VOTES, 10000", "SCORE, 2000", "BORDA, 2000", "SCHULZE, 1000"})
  void whateverPapersDecideHasStandInsFromPublicFiguresAlone(CountingMethod method, int elections) {
    int ties = 0;
    for (int round = 0; round < elections; round++) {
      QuestionRule rule = anyRule(method);
      List<Integer> weights = oneOf(WEIGHTS);
      PaperVotes online = PaperVotes.none(rule);
      for (int left = random.nextInt(oneOf(List.of(8, 40))); left > 0; left--) {
        online = online.plus(oneOf(weights), anyAnswer(rule));
      }
      PaperVotes total = online;
      long cast = 0;
      for (int left = 1 + random.nextInt(oneOf(List.of(2, 9))); left > 0; left--) {
        int weight = oneOf(weights);
        cast += weight;
        total =
            total.plus(weight, random.nextInt(8) == 0 ? PaperVotes.none(rule) : anyAnswer(rule));
      }
      boolean quorate = random.nextInt(20) > 0;
      List<Decision> decisions = total.decide(rule, quorate).decisions();
      String election = "%s, %s online, %s in all".formatted(rule, online, total);

      Optional<PaperVotes> found = StandInVotes.of(rule, quorate, online, cast, decisions);
      assertTrue(found.isPresent() && found.get().fit(rule, cast), election);
      assertEquals(
          decisions, online.plus(1, found.get()).decide(rule, quorate).decisions(), election);
      assertEquals(found, StandInVotes.of(rule, quorate, online, cast, decisions), election);
      if (decisions.equals(online.decide(rule, quorate).decisions())) {
        assertEquals(PaperVotes.none(rule), found.get(), election);
      } else if (decisions.contains(Decision.TIED)) {
        ties++;
      }
    }
    assertTrue(ties > 50, "paper made or changed only " + ties + " ties");
  }

  /** B1243. Guesses alone took thousands of turns to make all five tie. */
  @Test
  void schulzeHasStandInsForJustTheDecisionsThatSomeTableGives() {
    QuestionRule rule =
        QuestionRule.counted(CountingMethod.SCHULZE, List.of("A", "B", "C", "D", "E"), 1, 0);
    PaperVotes online =
        PaperVotes.of(rule, 35, new long[] {19, 21, 18, 13, 14, 22, 16, 17, 16, 21});
    Set<List<Decision>> possible = new HashSet<>(Set.of(online.decide(rule, true).decisions()));
    for (long table = 0; table < 1 << 10; table++) {
      long bits = table;
      long[] pairs = LongStream.range(0, 10).map(pair -> (bits >> pair) & 1).toArray();
      possible.add(online.plus(1, PaperVotes.of(rule, 1, pairs)).decide(rule, true).decisions());
    }
    assertTrue(possible.contains(Collections.nCopies(5, Decision.TIED)));
    List<Decision> kinds = List.of(Decision.CARRIED, Decision.TIED, Decision.LOST);
    for (int number = 0; number < 243; number++) {
      int digits = number;
      List<Decision> wanted =
          IntStream.of(1, 3, 9, 27, 81).mapToObj(place -> kinds.get(digits / place % 3)).toList();
      assertEquals(
          possible.contains(wanted),
          StandInVotes.of(rule, true, online, 1, wanted).isPresent(),
          wanted.toString());
    }
  }

  /** B1609, and with an abstention that leaves the figures no common factor, B1610. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void manyTiesAtALargeWeightAreFoundSoon(long abstaining) {
    QuestionRule rule =
        QuestionRule.counted(
            CountingMethod.SCHULZE, IntStream.range(0, 12).mapToObj(o -> "O" + o).toList(), 2, 0);
    BallotLayout layout = new BallotLayout(List.of(rule));
    PaperVotes online =
        PaperVotes.none(rule).plus(abstaining, PaperVotes.of(layout.mark(List.of(List.of()))));
    List<Integer> order = new ArrayList<>(IntStream.range(0, 12).boxed().toList());
    for (int ballot = 0; ballot < 11; ballot++) {
      Collections.rotate(order, 1);
      online = online.plus(1000, PaperVotes.of(layout.mark(List.of(order))));
    }
    List<Decision> decisions = new ArrayList<>(Collections.nCopies(12, Decision.TIED));
    decisions.set(4, Decision.CARRIED);

    Optional<PaperVotes> found = SchulzeSearch.find(online.decide(rule, true), 3000, decisions, 60);
    assertTrue(found.isPresent(), "none in 60 turns");
    assertEquals(decisions, online.plus(1, found.get()).decide(rule, true).decisions());
  }

  /** This election was bred to be hard for the search's seeds. */
  @Test
  @KnownBug(id = "B1743", failsWith = "none in 60 turns")
  void soAreThoseOfAnyElection() {
    QuestionRule rule =
        QuestionRule.counted(
            CountingMethod.SCHULZE, IntStream.range(0, 12).mapToObj(o -> "O" + o).toList(), 8, 0);
    String counts =
        """
        10997 10494 9491 7497 7000 5997 5997 3991 2991 1994 2000 11497 10494 8500 8003 7000 7000
        4994 3994 2997 4000 9000 10000 9503 8500 8500 6494 5494 4497 4503 11003 9503 8500 8500
        7497 6497 5500 4503 9000 10494 10494 8488 7488 5494 6497 11994 10991 9988 8988 6994 6994
        11994 10991 9991 7997 7997 8991 9991 7997 9000 9500 8503 10003 8500 11003 12000 1
        """;
    PaperVotes online =
        new PaperVotes(12_998, Stream.of(counts.split("\\s")).map(Long::valueOf).toList());
    Map<Character, Decision> kinds =
        Map.of('C', Decision.CARRIED, 'T', Decision.TIED, 'L', Decision.LOST);
    List<Decision> decisions = "TTLCTTTCLCCC".chars().mapToObj(c -> kinds.get((char) c)).toList();
    assertTrue(
        SchulzeSearch.find(online.decide(rule, true), 2503, decisions, 60).isPresent(),
        "none in 60 turns");
  }

  private <T> T oneOf(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private QuestionRule anyRule(CountingMethod method) {
    List<String> options =
        IntStream.rangeClosed(0, random.nextInt(1, QuestionRule.MAX_RANKED))
            .mapToObj(o -> "O" + o)
            .toList();
    int places = 1 + random.nextInt(options.size());
    if (method != CountingMethod.VOTES) {
      int top = method == CountingMethod.SCORE ? 1 + random.nextInt(QuestionRule.MAX_SCORE) : 0;
      return QuestionRule.counted(method, options, places, top);
    }
    int parts = random.nextInt(2, 11);
    Majority share = new Majority(random.nextInt(1, parts), parts, random.nextBoolean());
    Majority majority =
        oneOf(List.of(Majority.MORE_THAN_HALF, Majority.PLURALITY, Majority.atLeast(1, 1), share));
    return random.nextInt(6) == 0
        ? QuestionRule.yesOrNo(random.nextBoolean(), majority)
        : QuestionRule.among(options, places, majority);
  }

  private PaperVotes anyAnswer(QuestionRule rule) {
    return PaperVotes.of(new BallotLayout(List.of(rule)).mark(List.of(anyChoice(rule))));
  }

  private List<Integer> anyChoice(QuestionRule rule) {
    List<Integer> boxes = new ArrayList<>(IntStream.range(0, rule.boxes()).boxed().toList());
    Collections.shuffle(boxes, random);
    if (rule.method() == CountingMethod.VOTES) {
      return boxes.stream().limit(random.nextInt(rule.choose() + 1)).sorted().toList();
    }
    if (random.nextInt(8) == 0) {
      return List.of();
    }
    return rule.method().isRanked()
        ? boxes
        : random.ints(boxes.size(), 0, rule.topScore() + 1).boxed().toList();
  }
}
