package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.consensus.Block;
import org.quorate.consensus.History;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.Status;
import org.quorate.consensus.Timing;
import org.quorate.consensus.Vote;

/** Scripted runs. Their times are simulated, so they measure the protocol and not the machine. */
@Tag("simulator")
class ScenarioTest {
  private Simulation world;
  private int nextMember;

  private void start(int size, int delayMs, Map<Integer, SimLiar> liars) {
    world = new Simulation(new Random(1), size, Timing.DEFAULT, liars);
    world.delayMs = delayMs;
    world.nodes.forEach(SimNode::start);
    cast(1, 60_000);
    world.runFor(2000);
  }

  private void submit(SimNode node, int ballots) {
    world.submit(node, LocalBoard.ballots(nextMember, nextMember + ballots));
    nextMember += ballots;
  }

  /** Returns the time until every live honest replica serves a head with the new ballots. */
  private long cast(int ballots, long limitMs) {
    submit(world.anyUsable(), ballots);
    long waited = world.runUntil(world::isDone, limitMs);
    assertTrue(waited >= 0, "not certified within " + limitMs + " ms");
    return waited;
  }

  /** Casts ballots one after another for a while, and returns each one's wait. */
  private long[] castFor(long durationMs) {
    LongStream.Builder waits = LongStream.builder();
    for (long end = world.now + durationMs; world.now < end; ) {
      waits.add(cast(1, 10_000));
    }
    return waits.build().toArray();
  }

  private static long worst(long[] waits) {
    return LongStream.of(waits).max().orElseThrow();
  }

  @Test
  void aQuorumGoesOnThoughOneOfItLagsAndOneIsNew() {
    start(4, 1, Map.of());
    world.replica(4).crash(true);
    for (int batch = 0; batch < 80; batch++) {
      submit(world.replica(3), 500);
      world.runFor(100);
    }
    world.runFor(2000);
    world.replica(3).crash(true);

    kill(2);
    world.replica(1).loseDisk(new SimDisk());
    List.of(1, 3, 4).forEach(replica -> world.replica(replica).start());
    cast(1, 120_000);
  }

  /** The first answer to its fetch runs past that block, and ends far short of the latest. */
  @Test
  void aReplicaThatWasCutOffBetweenAFinalizationAndItsBlockCatchesUpWithinOneStretch() {
    start(10, 1, Map.of());
    world.filter =
        (_, to, message) -> to == 4 && (message instanceof Block || message instanceof History);
    // It may lead one of these two rounds, and so have that block.
    for (int round = 0; round < 2; round++) {
      submit(world.replica(1), 1);
      world.runFor(1000);
    }
    world.replica(4).side = 1;
    for (int ballot = 0; ballot < 700; ballot++) {
      submit(world.replica(1), 1);
      long size = nextMember + 1L;
      assertTrue(world.runUntil(() -> world.replica(1).view().size() == size, 10_000) >= 0);
    }
    world.replica(4).side = 0;
    world.runFor(2000);
    world.filter = null;
    cast(1, 30_000);
  }

  /** Its live peers have caught up by stretches alone, so they hold no certificate to show it. */
  @Test
  void aReadyReplicaLearnsThatItIsBehindFromPeersThatHoldNoFinalization() {
    world = new Simulation(new Random(1), 4, Timing.DEFAULT, Map.of());
    world.stretches = new Stretch.Length(1, 1);
    world.nodes.forEach(SimNode::start);
    cast(1, 60_000);
    world.runFor(2000);
    world.replica(4).side = 1;
    submit(world.replica(1), 5);
    world.runFor(5000);

    world.filter = (_, _, message) -> !(message instanceof Status);
    for (int replica : List.of(2, 3)) {
      SimNode wiped = world.replica(replica);
      wiped.loseDisk(new SimDisk());
      wiped.start();
      assertTrue(world.runUntil(() -> wiped.view().size() == 7, 10_000) >= 0);
      world.runFor(2000);
    }
    kill(1);
    world.filter = null;
    world.replica(4).side = 0;
    cast(1, 30_000);
  }

  @Test
  void threePeersThatOfferStretchesAndDieCostOneTimeoutBetweenThem() {
    world = new Simulation(new Random(1), 10, Timing.DEFAULT, Map.of());
    world.stretches = new Stretch.Length(1, 1);
    world.delayMs = 30;
    world.jitterMs = 0;
    world.nodes.forEach(SimNode::start);
    cast(5, 60_000);
    world.runFor(2000);
    world.filter = (_, _, message) -> message instanceof History;
    SimNode wiped = world.replica(10);
    wiped.loseDisk(new SimDisk());
    wiped.start();
    // It asks after 100 ms, so their digests are now on their way.
    world.runFor(145);
    List.of(1, 2, 3).forEach(this::kill);
    assertTrue(world.runUntil(() -> wiped.view().size() == 6, 3000) >= 0, "it has not caught up");
  }

  /** Returns replica 10, a second after its start. No stretch and no block reaches it. */
  private SimNode wipeOneOfTen(Consumer<History> onItsWay) {
    start(10, 1, Map.of());
    for (int batch = 0; batch < 200; batch++) {
      cast(22, 10_000);
    }
    world.runFor(2000);
    world.withholdsStretches = true;
    world.filter =
        (_, _, message) -> {
          if (message instanceof History answer) {
            onItsWay.accept(answer);
          }
          return message instanceof History;
        };
    SimNode wiped = world.replica(10);
    wiped.loseDisk(new SimDisk());
    wiped.start();
    world.runFor(1000);
    return wiped;
  }

  @Test
  void aReplicaAsksForNoMoreBlocksThanALinkOfOneMegabitCarries() {
    List<Block> sent = new ArrayList<>();
    wipeOneOfTen(answer -> sent.addAll(answer.blocks()));
    world.runFor(9000);
    long kbitPerSecond = sent.stream().mapToLong(Block::encodedBytes).sum() * 8 / 10_000;
    assertTrue(kbitPerSecond < 1000, "it asks for more than the link carries: " + kbitPerSecond);
  }

  @Test
  void whileAReplicaWaitsForStretchesItsPeersSendItLittleElse() {
    SimNode wiped = wipeOneOfTen(_ -> {});
    long before = wiped.bytesReceived;
    world.runFor(10_000);
    long kbitPerSecond = (wiped.bytesReceived - before) * 8 / 10_000;
    assertTrue(kbitPerSecond < 100, "its peers fill the link, at " + kbitPerSecond + " kbit/s");
  }

  private void kill(int replica) {
    world.replica(replica).dead = true;
    world.replica(replica).crash(true);
  }

  private void revive(int replica) {
    world.replica(replica).dead = false;
    world.replica(replica).start();
  }

  private int leader() {
    return world.members.leader(world.anyUsable().view().round());
  }

  @Test
  void anIdleHourWritesNothingAndThenALoneBallotCommitsAtOnce() {
    start(4, 1, Map.of());
    SimNode node = world.replica(1);
    long written = node.disk.bytesWritten;
    long sent = node.messagesSent;
    world.runFor(TimeUnit.HOURS.toMillis(1));
    assertEquals(written, node.disk.bytesWritten);
    assertTrue(node.messagesSent - sent <= 3 * 3601);
    cast(1, 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7, 10})
  void deadLeadersInARowCostOneTimeoutBetweenThem(int size) {
    start(size, 1, Map.of());
    castFor(500);
    int leader = leader();
    for (int i = 0; i < world.members.faults(); i++) {
      kill((leader - 1 + i) % size + 1);
    }
    cast(1, 500);
    assertTrue(worst(castFor(3000)) <= 50);
  }

  @Test
  void sixtyMillisecondRoundTripsAndADeadLeaderStayUnderASecond() {
    start(10, 30, Map.of());
    assertTrue(worst(castFor(3000)) <= 200);
    kill(leader());
    assertTrue(worst(castFor(10_000)) <= 700);
  }

  @ParameterizedTest
  @EnumSource
  void twoLyingLeadersInARowDelayABallotByUnderASecond(SimLiar lie) {
    start(7, 1, Map.of(2, lie, 3, lie));
    long[] waits = castFor(20_000);
    assertTrue(worst(waits) < 1000, "the worst wait was " + worst(waits));
    assertTrue(LongStream.of(waits).filter(wait -> wait > 250).count() * 50 < waits.length);
  }

  @Test
  void anHourWithoutAQuorumLeavesNothingToUndo() {
    start(4, 1, Map.of());
    kill(1);
    kill(2);
    submit(world.replica(3), 1);
    world.runFor(TimeUnit.HOURS.toMillis(1));
    revive(2);
    cast(1, 1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7, 10})
  void allLosePowerAndOnlyAQuorumReturns(int size) {
    start(size, 1, Map.of());
    castFor(300);
    submit(world.replica(1), 1);
    world.runFor(5);
    int inFlight = nextMember - 1;
    for (int replica = 1; replica <= size; replica++) {
      kill(replica);
    }
    for (int replica = 1; replica <= world.members.quorum(); replica++) {
      revive(replica);
    }
    world.submit(world.replica(1), LocalBoard.ballots(inFlight, inFlight + 1));
    cast(1, 1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1500})
  void timeoutsGrowToFitAVerySlowNetwork(int delayMs) {
    start(4, 1, Map.of());
    world.delayMs = delayMs;
    for (int ballot = 0; ballot < 12; ballot++) {
      cast(1, 60_000);
    }
    cast(1, 8L * delayMs);
  }

  /** B2761. Nothing overtakes a block, so its leader is silent for as long as it is under way. */
  @ParameterizedTest
  @CsvSource({"7,2000", "10,1000", "10,2000"})
  void aLeaderWhoseBlockFillsItsLinksIsWaitedForInTheEnd(int size, int blockMs) {
    start(size, 50, Map.of());
    long[][] busyUntil = new long[size + 1][size + 1];
    Set<List<Object>> sent = new HashSet<>();
    world.filter =
        (from, to, message) -> {
          if (message instanceof Block block
              && block.payload().length > 0
              && sent.add(List.of(from, to, block.id()))) {
            busyUntil[from][to] = Math.max(busyUntil[from][to], world.now) + blockMs;
          }
          return false;
        };
    world.distanceMs = (from, to) -> (int) Math.max(0, busyUntil[from][to] - world.now);
    cast(1, 12L * blockMs);
  }

  /**
   * Ballots come faster than a disk syncs. Returns the median wait of those after the first ten.
   */
  private long medianWaitWithSyncsOf(int syncMs) {
    List<Long> waits = new ArrayList<>();
    for (int ballot = 0; ballot < 40; ballot++) {
      SimNode node = world.anyUsable();
      submit(node, 1);
      awaitHead(node, nextMember + 1L, world.now, ballot < 10 ? _ -> {} : waits::add, syncMs / 10);
      world.runFor(world.random.nextInt(2 * syncMs));
    }
    assertTrue(world.runUntil(() -> waits.size() == 30, 30L * syncMs) >= 0, "a ballot is stuck");
    return waits.stream().sorted().toList().get(15);
  }

  private void awaitHead(SimNode node, long size, long since, Consumer<Long> wait, int everyMs) {
    if (node.view().headSize() >= size) {
      wait.accept(world.now - since);
    } else {
      world.after(everyMs, () -> awaitHead(node, size, since, wait, everyMs));
    }
  }

  /** Workers add about three syncs to this, which {@code WholeBoardTest} includes. */
  @ParameterizedTest
  @CsvSource({"100,10,0", "500,10,0", "5000,10,0", "100,1,3", "2000,1,3", "5000,1,3", "2000,10,3"})
  void slowDisksSlowTenReplicasInProportion(int syncMs, int slow, int dead) {
    start(10, 1, Map.of());
    IntStream.rangeClosed(1, slow).forEach(replica -> world.replica(replica).syncMs = syncMs);
    IntStream.range(0, dead).forEach(i -> kill(10 - i));
    long median = medianWaitWithSyncsOf(syncMs);

    assertTrue(median < 7L * syncMs, "the median wait is " + median + " ms");
  }

  @Test
  void aDeadLeaderCostsNoMoreOnceSlowDisksHaveRecovered() {
    start(10, 1, Map.of());
    world.nodes.forEach(node -> node.syncMs = 2000);
    medianWaitWithSyncsOf(2000);
    world.nodes.forEach(node -> node.syncMs = 0);
    castFor(10_000);
    kill(leader());
    cast(1, 500);
  }

  /** A replica that reports a slow disk, and then says nothing, is what a liar would be. */
  @Test
  void replicasThatAQuorumDoesNotNeedCannotStretchItsTimeouts() {
    start(10, 1, Map.of());
    List<SimNode> slow = List.of(world.replica(2), world.replica(3), world.replica(7));
    slow.forEach(node -> node.syncMs = Status.MAX_SYNC_MS);
    world.runFor(2000);
    for (int ballot = 0; ballot < 300; ballot++) {
      submit(world.replica(1), 1);
      long size = nextMember + 1L;
      assertTrue(world.runUntil(() -> world.replica(1).view().headSize() == size, 500) >= 0);
      assertEquals(0, world.replica(1).view().quorumSyncMs());
      world.runFor(100);
    }
  }

  @Test
  void powerCutsBetweenAStepAndItsSlowSyncLoseNothing() {
    start(4, 1, Map.of());
    world.nodes.forEach(node -> node.syncMs = 200);
    for (int cut = 0; cut < 200; cut++) {
      submit(world.anyUsable(), 1);
      world.runFor(world.random.nextInt(1500));
      SimNode node = world.anyUsable();
      node.crash(true);
      node.start();
    }
    cast(1, 20_000);
  }

  @Test
  void aWipedReplicaCatchesUpUnderLoadWhileALiarForgesHistory() {
    start(7, 30, Map.of(1, SimLiar.FORGE));
    for (int time = 0; time < 30_000; time += 20) {
      world.after(time, () -> submit(world.anyUsable(), 200));
    }
    world.runFor(22_000);
    SimNode wiped = world.replica(7);
    wiped.loseDisk(new SimDisk());
    wiped.start();
    assertTrue(world.runUntil(() -> wiped.view().headSize() > 0, 3000) >= 0);
    assertTrue(wiped.view().size() > 200_000);
  }

  @Test
  void aRunOfBlocksTooLongForOneMessageIsFetched() {
    start(4, 1, Map.of());
    kill(4);
    world.filter =
        (_, _, message) ->
            (message instanceof Vote vote && vote.kind() == Vote.Kind.FINALIZE)
                || (message instanceof QuorumCertificate c && c.kind() == Vote.Kind.FINALIZE);
    for (int batch = 0; batch < 400; batch++) {
      world.after(2L * batch, () -> submit(world.anyUsable(), 500));
    }
    world.runFor(2000);
    assertEquals(2, world.checker.size());
    world.filter = null;
    cast(1, 1000);
    revive(4);
    cast(1, 2000);
  }
}
