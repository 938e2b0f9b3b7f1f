package org.quorate.protocol.lab;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.group.Scalar;
import org.quorate.protocol.AuthoritySecrets;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.Sharing;

class SecrecyTest {
  private static final Rehearsal ELECTION =
      Rehearsal.create(new Parameters(7, 4, 18, 10, 3), new Random(1));
  private static final boolean[] REAL = Answers.parse("101100111000101101", 18);
  private static final boolean[] OTHER = Answers.parse("101100111000101100", 18);
  private static final byte[] BALLOT = ELECTION.ballot(0, REAL);

  @Test
  void anyThreeAuthoritiesCanExplainABallotAsAnyAnswers() {
    byte[] outage = ELECTION.ballots(1, List.of(REAL), Set.of(1, 4, 6)).getFirst();
    Random random = new Random(2);
    int sets = 0;
    for (int bits = 0; bits < 1 << 7; bits++) {
      if (Integer.bitCount(bits) == 3) {
        int set = bits;
        int[] three = IntStream.rangeClosed(1, 7).filter(j -> (set >> (j - 1) & 1) == 1).toArray();
        for (byte[] ballot : List.of(BALLOT, outage)) {
          Coalition coalition = coalition(ELECTION, ballot, three);
          assertEquals(
              Optional.empty(),
              objection(
                  coalition, Answers.random(ELECTION.manifest().parameters().layout(), random)));
          assertTrue(coalition.read().isEmpty());
        }
        sets++;
      }
    }
    assertEquals(35, sets);
  }

  @Test
  void aSealerThatCarriedEveryMaskOpensNoneWithoutBothOfHerKeys() {
    CarriedNotes carried = CarriedNotes.of(ELECTION, REAL, 1);
    assertEquals(List.of(), carried.opened(Set.of()));
    assertEquals(List.of(), carried.opened(Set.of(CarriedNotes.Found.DIFFIE_HELLMAN)));
    assertEquals(List.of(), carried.opened(Set.of(CarriedNotes.Found.ML_KEM)));
    assertEquals(7, carried.opened(Set.of(CarriedNotes.Found.values())).size());
    assertEquals(
        Optional.empty(), objection(coalition(ELECTION, carried.ballot(), 1, 2, 3), OTHER));
  }

  @Test
  void soCanAnOutsider() {
    assertEquals(Optional.empty(), objection(coalition(ELECTION, BALLOT), OTHER));
  }

  @Test
  void fourAuthoritiesCanExplainOnlyTheTrueAnswers() {
    Coalition four = coalition(ELECTION, BALLOT, 2, 3, 5, 7);
    assertEquals(Optional.empty(), objection(four, REAL));
    assertEquals(Optional.of("authority 7 holds another share"), objection(four, OTHER));
    assertArrayEquals(REAL, four.read().orElseThrow());
  }

  @Test
  void aClearSlotIsAShareThatEveryoneHolds() {
    Rehearsal election = ELECTION.withTable(7, new byte[3 * 32]);
    byte[] ballot = election.ballots(0, List.of(REAL), Set.of(7)).getFirst();
    assertEquals(Optional.empty(), objection(coalition(election, ballot, 1, 2, 7), OTHER));
    assertArrayEquals(REAL, coalition(election, ballot, 1, 2, 3).read().orElseThrow());
  }

  @Test
  void noExplanationFitsAnAnswerThatIsNotZeroOrOne() {
    Coalition three = coalition(ELECTION, BALLOT, 1, 2, 3);
    List<Scalar> digits = new ArrayList<>(Sharing.bits(REAL));
    digits.set(4, Scalar.of(2));
    assertEquals(
        Optional.of("the proof cannot have been made from these answers"),
        three.objection(three.explain(digits)));
  }

  private static Optional<String> objection(Coalition coalition, boolean[] answers) {
    return coalition.objection(coalition.explain(Sharing.bits(answers)));
  }

  private static Coalition coalition(Rehearsal election, byte[] ballot, int... authorities) {
    Map<Integer, AuthoritySecrets> secrets = new TreeMap<>();
    IntStream.of(authorities).forEach(j -> secrets.put(j, election.secrets(j)));
    BallotVerifier verifier = new BallotVerifier(election.manifest(), election);
    return new Coalition(
        election.manifest(), secrets, verifier.verify(List.of(ballot)).getFirst().value());
  }
}
