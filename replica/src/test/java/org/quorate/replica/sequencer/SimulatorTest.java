package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The quick fixed set of seeds, and the proof that the simulator can fail. A comment on a single
 * seed describes its run when it was pinned: any change to the protocol or the lies gives another.
 */
@Tag("simulator")
class SimulatorTest {
  @Test
  void fixedSeedsKeepEveryPromise() {
    List<Chaos.Outcome> runs = LongStream.range(0, 400).parallel().mapToObj(Chaos::run).toList();
    assertTrue(runs.stream().anyMatch(run -> run.liars() > 1 && run.disksLost() > 0));
  }

  @Test
  void fixedSeedsKeepEveryPromiseWithShortStretches() {
    List<Chaos.Outcome> runs =
        LongStream.range(0, 200).parallel().mapToObj(Chaos::runWithShortStretches).toList();
    assertTrue(runs.stream().anyMatch(run -> run.entries() > 100 && run.disksLost() > 0));
  }

  /** This run loses five disks. It once met the fault that FetcherTest now holds. */
  @Test
  void aBoardThatLostManyDisksHealsInTime() {
    assertTrue(Chaos.run(27_856).healedMs() < 3000);
  }

  /** In this run a dead replica leads the round that follows many which were given up early. */
  @Test
  void aLongTimeoutIsNotWaitedOutForADeadLeader() {
    assertTrue(Chaos.run(20_948).healedMs() < 3000);
  }

  /** In these runs a replica that a quorum needs has asked a dead peer, or lost its question. */
  @ParameterizedTest
  @ValueSource(longs = {4_012_803, 4_017_589, 4_022_761, 4_024_134})
  void aLongTimeoutIsNotWaitedOutForStretches(long seed) {
    assertTrue(Chaos.runWithShortStretches(seed).healedMs() < 3000);
  }

  /** This seed once showed B408, whose rule the trace {@code a-leader-abstains} now holds. */
  @Test
  void aLongTimeoutIsNotWaitedOutForARoundThatCannotEndWell() {
    assertTrue(Chaos.run(10_014_791).healedMs() < 3000);
  }

  /** This seed once showed B752, which DisksLostInTurnTest now holds. */
  @Test
  void reportsFromDisksThatWereLostInTurnDoNotAddUp() {
    assertTrue(Chaos.run(91_017_745).healedMs() < 3000);
  }

  /** In this run one of four is dead, and the only replica with a commit loses it from its disk. */
  @Test
  void aStretchThatOnlyADamagedReplicaHasDoesNotStopTheBoard() {
    assertTrue(Chaos.runWithShortStretches(77_000_190).healedMs() < 3000);
  }

  /** In this run the only replica left with two stretches has restarted before they were sealed. */
  @Test
  void blocksOutlastARestartUntilTheirStretchIsSealed() {
    assertTrue(Chaos.runWithShortStretches(9_027_534).longGrace());
  }

  /** In this run a needed replica has a worker that hangs, and its other one has missed a batch. */
  @Test
  void aHungWorkerIsNotWaitedForTwice() {
    assertTrue(Chaos.run(5_095_796).healedMs() < 3000);
  }

  @Test
  void aSeedAlwaysGivesTheSameRun() {
    for (long seed = 0; seed < 10; seed++) {
      assertEquals(Chaos.run(seed), Chaos.run(seed));
    }
  }

  @ParameterizedTest
  @EnumSource
  void findsAPlantedBug(PlantedBug bug, @TempDir Path scratch) throws Exception {
    Optional<String> failure = bug.hunt(scratch, 2000);
    assertTrue(failure.isPresent(), "no seed found " + bug);
    System.out.println(bug + ": " + failure.orElseThrow());
  }
}
