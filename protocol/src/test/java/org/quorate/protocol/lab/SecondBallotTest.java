package org.quorate.protocol.lab;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.BallotLayout;
import org.quorate.protocol.Parameters;

/** A member makes two ballots while three authorities are down, and a fourth compares them. */
class SecondBallotTest {
  private static final boolean[] LAPTOP = Answers.parse("10110", 5);
  private static final boolean[] PHONE = Answers.parse("00111", 5);

  @Test
  void inVersion1OneAuthorityReadsEveryAnswerThatSheChanged() {
    assertEquals(Optional.of(List.of(-1, 0, 0, 0, 1)), SecondBallotTrial.run(1, LAPTOP, PHONE));
  }

  @Test
  void inVersion2ItReadsNothing() {
    assertEquals(Optional.empty(), SecondBallotTrial.run(2, LAPTOP, PHONE));
  }

  @ParameterizedTest
  @CsvSource({"7,4,1,3", "7,4,2,3", "4,3,1,2", "4,3,2,1", "3,3,2,0", "9,2,2,1"})
  void standbyLeavesEnoughFreshSlots(int n, int t, int version, int most) {
    Parameters shape = new Parameters(n, t, BallotLayout.plain(5), 3, 3, version);
    assertEquals(most, shape.maxStandby());
    Rehearsal election = Rehearsal.create(shape, new Random(1));
    List<Integer> all = List.of(1, 2, 3, 4);
    Set<Integer> down = Set.copyOf(all.subList(0, most));
    assertArrayEquals(PHONE, election.read(election.ballots(0, List.of(PHONE), down).getFirst()));
    Set<Integer> tooMany = Set.copyOf(all.subList(0, most + 1));
    assertThrows(
        IllegalArgumentException.class, () -> election.ballots(0, List.of(PHONE), tooMany));
  }
}
