package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.scheme.BallotScheme;

class WarmUpTest {
  @ParameterizedTest
  @CsvSource({"99999,0", "100000,200", "500000,1000", "4200000,6000"})
  void aSmallElectionGetsNoTimeAndALargeOneAtMostSixSeconds(int members, int millis) {
    assertEquals(Duration.ofMillis(millis), WarmUp.time(new Parameters(7, 4, 18, 2, members)));
  }

  @ParameterizedTest
  @CsvSource({"7,4,18,2", "2,2,1,1", "5,5,3,1"})
  void itsBallotsAreValidAndOfTheRealShapeWithAndWithoutAnOutage(
      int n, int t, int questions, int perLane) {
    Parameters real = new Parameters(n, t, questions, perLane, 500_000);
    Rehearsal rehearsal = WarmUp.rehearsal(real);
    BallotVerifier verifier = BallotScheme.of(rehearsal.manifest()).verifier(rehearsal);
    for (int round = 0; round < 4; round++) {
      List<byte[]> ballots = WarmUp.ballots(rehearsal, round);
      assertEquals(1 + round / 2, ballots.size());
      for (var result : verifier.verify(ballots)) {
        var _ = result.value();
      }
      for (byte[] ballot : ballots) {
        List<Slot> slots = EscrowBallot.decode(real, ballot).slots();
        long fresh = slots.stream().filter(Slot::isFresh).count();
        assertEquals(round % 2 == 0 ? n : n - real.maxAbsent(), fresh);
      }
    }
  }
}
