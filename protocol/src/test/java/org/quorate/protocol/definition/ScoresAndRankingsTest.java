package org.quorate.protocol.definition;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.QuestionCount.Decision;

class ScoresAndRankingsTest {
  private static BallotLayout layout(CountingMethod method, int options, int places) {
    List<String> names = IntStream.range(0, options).mapToObj(o -> "Option " + o).toList();
    int top = method == CountingMethod.SCORE ? 3 : 0;
    return new BallotLayout(List.of(QuestionRule.counted(method, names, places, top)));
  }

  /** From the weight behind each typed answer. */
  private static QuestionCount count(BallotLayout layout, Map<String, Integer> ballots) {
    List<Long> counts = new ArrayList<>(Collections.nCopies(layout.answers(), 0L));
    ballots.forEach(
        (typed, weight) -> {
          boolean[] answers = AnswerText.parse(layout, typed);
          for (int i = 0; i < answers.length; i++) {
            counts.set(i, counts.get(i) + (answers[i] ? weight : 0));
          }
        });
    long cast = ballots.values().stream().mapToLong(weight -> weight).sum();
    return QuestionCount.all(layout, 0, cast, counts).getFirst();
  }

  /** Schulze's own example of 45 voters, whose published order is E, A, C, B, D. */
  @Test
  void schulzesExample() {
    QuestionCount count =
        count(
            layout(CountingMethod.SCHULZE, 5, 2),
            Map.of(
                "1+3+2+5+4",
                5,
                "1+4+5+3+2",
                5,
                "2+5+4+1+3",
                8,
                "3+1+2+5+4",
                3,
                "3+1+5+2+4",
                7,
                "3+2+1+4+5",
                2,
                "4+3+5+2+1",
                7,
                "5+2+1+4+3",
                8,
                "abstain",
                100));
    assertEquals(
        "[[0, 20, 26, 30, 22], [25, 0, 16, 33, 18], [19, 29, 0, 17, 24], [15, 12, 28, 0, 14], [23, 27, 21, 31, 0]]",
        count.table().toString());
    assertEquals(List.of(4, 0, 2, 1, 3), count.byVotes());
    assertEquals("[carried, lost, lost, lost, carried]", count.decisions().toString());
  }

  /** The well-known vote on Tennessee's capital: Memphis, Nashville, Chattanooga or Knoxville. */
  @Test
  void tennesseeByBorda() {
    QuestionCount count =
        count(
            layout(CountingMethod.BORDA, 4, 1),
            Map.of("1+2+3+4", 42, "2+3+4+1", 26, "3+4+2+1", 15, "4+3+2+1", 17));
    assertEquals(List.of(126L, 194L, 173L, 107L), count.votes());
    assertEquals("[lost, carried, lost, lost]", count.decisions().toString());
  }

  /** The first beats the second, and the third is level with both. */
  @Test
  void twoUnbeatenOptionsAreTiedThoughOneBeatsMoreOthers() {
    QuestionCount count =
        count(layout(CountingMethod.SCHULZE, 3, 1), Map.of("1+2+3", 1, "3+1+2", 1));
    assertEquals(List.of(1L, 0L, 0L), count.votes());
    assertEquals("[tied, lost, tied]", count.decisions().toString());
  }

  @Test
  void scoresAddUpAndAnAbstentionIsNoZero() {
    BallotLayout layout = layout(CountingMethod.SCORE, 3, 2);
    QuestionCount count = count(layout, Map.of("3+0+1", 2, "1+2+0", 1, "abstain", 4));
    assertEquals(List.of(7L, 2L, 2L), count.votes());
    assertEquals("[[0, 1, 0, 2], [2, 0, 1, 0], [1, 2, 0, 0]]", count.table().toString());
    assertEquals("[carried, tied, tied]", count.decisions().toString());
    assertEquals(Decision.NO_VOTES, count(layout, Map.of("abstain", 1)).decisions().getFirst());
  }

  @Test
  void ofAllSetsOfBitsExactlyTheRealChoicesAreValid() {
    assertEquals(2 + 1, valid(layout(CountingMethod.BORDA, 2, 1)));
    assertEquals(720 + 1, valid(layout(CountingMethod.SCHULZE, 6, 1)));
    assertEquals(4 * 4 * 4 + 1, valid(layout(CountingMethod.SCORE, 3, 1)));
  }

  /** Tries every set of answers, by the same completion that a ballot's proof is checked with. */
  private static int valid(BallotLayout layout) {
    List<Scalar> bits = List.of(Scalar.of(0), Scalar.of(1));
    int valid = 0;
    for (int mask = 0; mask < 1 << layout.answers(); mask++) {
      boolean[] answers = new boolean[layout.answers()];
      List<Scalar> sent = new ArrayList<>();
      for (int i = 0; i < answers.length; i++) {
        answers[i] = ((mask >> i) & 1) == 1;
        sent.add(bits.get((mask >> i) & 1));
      }
      if (bits.containsAll(layout.complete(sent, bits.get(1)))) {
        assertArrayEquals(answers, AnswerText.parse(layout, AnswerText.format(layout, answers)));
        valid++;
      }
    }
    return valid;
  }

  @Test
  void anIncompleteOrImpossibleAnswerSaysWhatIsWanted() {
    for (String typed :
        List.of("1+2", "1+1+2+3", "1+2+4", "-1+2+3", "1++2", "a", "9999999999+1+2")) {
      for (CountingMethod method : List.of(CountingMethod.SCORE, CountingMethod.BORDA)) {
        String message =
            assertThrows(
                    IllegalArgumentException.class,
                    () -> AnswerText.parse(layout(method, 3, 1), typed))
                .getMessage();
        assertTrue(message.contains("joined by +"), message);
      }
    }
    assertThrows(
        IllegalArgumentException.class,
        () -> AnswerText.parse(layout(CountingMethod.BORDA, 3, 1), "1+1+2"));
  }

  @Test
  void aDamagedRuleIsRefusedOrHasExactlyThatEncoding() {
    Random random = new Random(41);
    int read = 0;
    for (int round = 0; round < 5000; round++) {
      byte[] bytes =
          encode(layout(List.of(CountingMethod.values()).get(round % 4), 2, 1).rules().getFirst());
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(14);
      try {
        assertArrayEquals(bytes, encode(ByteReader.whole("rule", bytes, QuestionRule::read)));
        read++;
      } catch (IllegalArgumentException refused) {
        assertTrue(refused.getMessage().length() > 10, refused.getMessage());
      }
    }
    assertTrue(read > 1000 && read < 4500, read + " were read");
  }

  private static byte[] encode(QuestionRule rule) {
    ByteWriter out = new ByteWriter();
    rule.write(out);
    return out.bytes();
  }
}
