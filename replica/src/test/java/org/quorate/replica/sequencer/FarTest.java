package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.replica.sequencer.FarBoard.Figures;

/** Ten replicas are 60 ms of round trip apart. The times are simulated. */
@Tag("simulator")
class FarTest {
  private static final int DELAY_MS = 30;

  /** The batch, its acks, a round's wait, the block, two votes and the head, and one for jitter. */
  private static final int HEALTHY_MS = 8 * DELAY_MS;

  /** A second, less a member's own way to the board and back, with room for real machines. */
  private static final int WORST_MS = 750;

  @Test
  void aBatchHasItsHeadWithinEightDelaysAndARoundCostsLittleMail() {
    FarBoard board = new FarBoard(1, DELAY_MS, Map.of());
    board.load(2000);
    Figures healthy = board.load(3000);
    assertTrue(healthy.worstP99() <= HEALTHY_MS, healthy.toString());
    assertTrue(healthy.envelopes() <= 23 * healthy.rounds(), healthy.toString());
  }

  @Test
  void shorterDistancesBringNoMoreThanFortyRoundsASecond() {
    FarBoard board = new FarBoard(1, 12, Map.of());
    board.load(2000);
    Figures healthy = board.load(3000);
    assertTrue(healthy.rounds() <= 41, healthy.toString());
  }

  @ParameterizedTest
  @EnumSource(names = {"KILLED", "PAUSED_FOR_3_S", "SLOW_BY_130_MS", "SLOW_BY_410_MS"})
  void threeLeadersInARowFailAndAreSoonNotMissed(FarFault fault) {
    FarBoard board = new FarBoard(1, DELAY_MS, Map.of());
    board.load(2000);
    fault.strike(board.world, List.of(2, 3, 4));
    Figures figures = board.load(7000);
    assertTrue(figures.worstP99() <= WORST_MS, figures.toString());
    assertTrue(figures.lastP99() <= HEALTHY_MS + DELAY_MS, figures.toString());
  }

  @ParameterizedTest
  @EnumSource(names = {"STALL", "USURP", "TWO_OPINIONS", "PARTIAL_ACKS", "PARTIAL_BLOCKS"})
  void threeLeadersInARowBeginToLie(SimLiar lie) {
    FarBoard board = new FarBoard(1, DELAY_MS, Map.of(2, lie, 3, lie, 4, lie));
    board.world.liarsLie = false;
    board.load(2000);
    board.world.liarsLie = true;
    // One honest replica now finds another slow, which gives the liars' opinions their weight.
    board.world.distanceMs = (from, to) -> from == 7 && to == 9 ? 2 * DELAY_MS : 0;
    Figures figures = board.load(5000);
    assertTrue(figures.worstP99() <= WORST_MS, figures.toString());
  }
}
