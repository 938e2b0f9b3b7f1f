package org.quorate.protocol.standby;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Answers;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Languages;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Turnout;
import org.quorate.protocol.definition.Wording;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.standby.sums.StandbyOpening;
import org.quorate.protocol.standby.sums.StandbyPublicSums;
import org.quorate.protocol.tally.Tally;

class QuestionKindsTest {
  /** Plain; yes, no or abstain; one of three; up to three of five. */
  private static final BallotLayout LAYOUT = Rehearsal.EVERY_KIND;

  private static final Rehearsal ELECTION =
      Rehearsal.create(new Parameters(7, 4, LAYOUT, 5, 30, 2), new Random(1));

  @Test
  void everyKindIsCountedExactlyWithAndWithoutStandbySlots() {
    Random random = new Random(2);
    List<boolean[]> answers =
        IntStream.range(0, 30).mapToObj(_ -> Answers.random(LAYOUT, random)).toList();
    List<byte[]> ballots = new ArrayList<>(ELECTION.ballots(0, answers.subList(0, 15)));
    ballots.addAll(ELECTION.ballots(15, answers.subList(15, 30), Set.of(1, 4, 6)));
    Parameters parameters = ELECTION.manifest().parameters();
    assertEquals(parameters.maxBallotBytes(), ballots.getFirst().length);
    StandbyPublicSums sums = TallyTest.sums(parameters, Fixtures.verified(ELECTION, ballots));
    List<StandbyOpening> openings =
        ELECTION.openings(ballots, 1, new byte[32]).stream()
            .limit(4)
            .map(entry -> StandbyOpening.decode(ELECTION.manifest(), entry))
            .toList();
    List<Tally.Logged> logged =
        openings.stream().map(one -> new Tally.Logged(one.authority(), one)).toList();
    assertEquals(Fixtures.count(answers), Tally.of(sums, 1, new byte[32], logged).yes());
  }

  @Test
  void eighteenQuestionsWithAbstentionTake3230Bytes() {
    QuestionRule rule = QuestionRule.yesOrNo(true, Majority.MORE_THAN_HALF);
    BallotLayout layout = new BallotLayout(Collections.nCopies(18, rule));
    assertEquals(3230, Rehearsal.standard(4_200_000, layout, 2).maxBallotBytes());
  }

  /** Tries every value of every sent bit, as a cheat could. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9})
  void theBitsAllowExactlyTheLegalChoices(int choose) {
    int options = 9;
    BallotLayout layout = new BallotLayout(List.of(among(options, choose, Majority.PLURALITY)));
    Set<Integer> provable = new HashSet<>();
    for (int bits = 0; bits < 1 << layout.sent(); bits++) {
      Scalar implied =
          layout.complete(Sharing.bits(unpack(bits, layout.sent())), Scalar.ONE).getLast();
      if (implied.isZero() || implied.equals(Scalar.ONE)) {
        provable.add(bits % (1 << layout.answers()));
      }
    }
    for (int bits = 0; bits < 1 << layout.answers(); bits++) {
      int marks = Integer.bitCount(bits % (1 << options));
      boolean abstains = bits >> options == 1;
      boolean legal = marks <= choose && (choose == 1 || abstains == (marks == 0));
      assertEquals(legal, provable.contains(bits), "answers " + Integer.toBinaryString(bits));
      boolean[] answers = unpack(bits, layout.answers());
      if (legal) {
        List<Scalar> all = Sharing.bits(layout.allBits(answers));
        assertEquals(all, layout.complete(all, Scalar.ONE));
      } else {
        assertThrows(IllegalArgumentException.class, () -> layout.check(answers));
      }
    }
  }

  /** The digits are the answers of the four questions, and then the last one's slack bit. */
  @ParameterizedTest
  @CsvSource({
    "1 10 010 101010 0, true",
    "0 00 000 000001 0, true",
    "1 11 010 101010 0, false",
    "1 10 011 101010 0, false",
    "1 10 010 111010 0, false",
    "1 10 010 100001 0, false",
    "1 10 010 000000 1, false"
  })
  void anIllegalBallotIsRefusedThoughTheSealerHelps(String digits, boolean legal) {
    List<Scalar> sent = Sharing.bits(Answers.parse(digits.replace(" ", ""), LAYOUT.sent()));
    List<Scalar> bits = LAYOUT.complete(sent, Scalar.ONE);
    byte[] entry =
        Cheat.entry(ELECTION, Cheat.prove(ELECTION, 1, bits, bits, UnaryOperator.identity()));
    Result<VerifiedBallot> verdict =
        BallotScheme.of(ELECTION.manifest()).verifier(ELECTION).verify(List.of(entry)).getFirst();
    assertEquals(legal, verdict.ok());
    assertTrue(legal || verdict.cause().contains("too many"));
  }

  @Test
  void abstentionsCountTowardsTheQuorum() {
    Definition definition = ELECTION.manifest().definition().with(Term.QUORUM, 10);
    List<Long> oneVoter = Fixtures.count(List.of(AnswerText.parse(LAYOUT, "yes,yes,1,1")));
    assertEquals(
        "[carried]",
        QuestionCount.all(definition, Turnout.unweighted(10), oneVoter)
            .get(1)
            .decisions()
            .toString());
    assertEquals(
        "[not quorate]",
        QuestionCount.all(definition, Turnout.unweighted(9), oneVoter)
            .get(1)
            .decisions()
            .toString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "yes,abstain,2,1+3 | yes,abstain,2,1+3",
        "N, No ABSTAIN 5 + 2+1 | no,no,abstain,1+2+5",
        "abstain,yes,1,1 | answer 1 is not yes or no",
        "yes,yes,1+2,1 | answer 3 is not a number from 1 to 3, or abstain",
        "yes,yes,yes,1 | answer 3 is not a number from 1 to 3, or abstain",
        "yes,yes,1,1+2+3+4 | answer 4 is not up to 3 numbers from 1 to 5 joined by +, or abstain",
        "yes,yes,1,0 | answer 4 is not up to 3 numbers from 1 to 5 joined by +, or abstain",
        "yes,yes,1,2+2 | answer 4 names an option twice",
        "1111 | your ballot has 4 questions, but 1 answers were given; answer each, as in yes,yes,1,1+2"
      })
  void typedAnswersAreReadOrTheSlipIsNamed(String typed, String outcome) {
    String said;
    try {
      said = AnswerText.format(LAYOUT, AnswerText.parse(LAYOUT, typed));
    } catch (IllegalArgumentException e) {
      said = e.getMessage();
    }
    assertEquals(outcome, said);
  }

  @Test
  void translationsAreSignedAndMustMatchTheQuestions() {
    Definition definition = ELECTION.manifest().definition();
    Wording own = definition.wordings().getFirst();
    Wording french = new Wording("fr", "Répétition", own.questions(), own.options());
    byte[] bytes = definition.with(Term.LANGUAGES, new Languages("en", List.of(french))).encode();
    assertEquals(french, Definition.decode(bytes).wordings().getLast());
    assertArrayEquals(bytes, Definition.decode(bytes).encode());
    Wording noOptions = new Wording("fr", "x", own.questions(), Collections.nCopies(4, List.of()));
    assertThrows(
        IllegalArgumentException.class,
        () -> definition.with(Term.LANGUAGES, new Languages("en", List.of(noOptions))));
    assertThrows(IllegalArgumentException.class, () -> new Languages("fr", List.of(french)));
    assertThrows(IllegalArgumentException.class, () -> new Languages("en\"><b>", List.of()));
  }

  private static QuestionRule among(int options, int choose, Majority majority) {
    return QuestionRule.among(
        IntStream.range(0, options).mapToObj(o -> "Option " + o).toList(), choose, majority);
  }

  private static boolean[] unpack(int bits, int count) {
    boolean[] all = new boolean[count];
    for (int i = 0; i < count; i++) {
      all[i] = (bits >> i & 1) == 1;
    }
    return all;
  }
}
