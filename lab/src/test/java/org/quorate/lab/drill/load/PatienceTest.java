package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.lab.drill.Workloads;

class PatienceTest {
  @Test
  void twoMinutesAfterTheCloseAVoterIsLostThoughOthersAreStillAnswered() {
    Patience patience = Patience.of(Workloads.steady(30, 1, "'close_at_s': 20"), 30_000);
    assertFalse(patience.hasRunOut(139_999, 0, () -> 5000));
    assertTrue(patience.hasRunOut(140_000, 140_000, () -> 5000));
  }

  @Test
  void aSlowReaderHasAMinuteFromHerCast() {
    Patience patience = Patience.of(Workloads.steady(30, 1, "'close_at_s': 20"), 200_000);
    assertFalse(patience.hasRunOut(259_999, 0, () -> 200_000));
    assertTrue(patience.hasRunOut(260_000, 260_000, () -> 200_000));
  }

  @Test
  void aCloseWithNoQuorumCountsFromItsReturn() {
    String more =
        """
        'close_at_s': 20, 'faults': [
          {'at_s': 10, 'for_s': 600, 'kind': 'pause', 'target': 'replica:1'},
          {'at_s': 10, 'for_s': 600, 'kind': 'pause', 'target': 'replica:2'}]""";
    Patience patience = Patience.of(Workloads.steady(30, 1, more), 30_000);
    assertFalse(patience.hasRunOut(729_999, 0, () -> 10_000));
    assertTrue(patience.hasRunOut(730_000, 730_000, () -> 10_000));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "'deadline': {'at_s': 9, 'extend_at_s': 10, 'extend_to_s': 26, 'after_voters': true}"
      })
  void ifTheCloseFollowsTheLastVoterItTakesAMinuteWithNoAnswer(String close) {
    Patience patience = Patience.of(Workloads.steady(30, 1, close), 30_000);
    assertFalse(patience.hasRunOut(500_000, 440_001, () -> 0));
    assertTrue(patience.hasRunOut(500_000, 440_000, () -> 0));
  }
}
