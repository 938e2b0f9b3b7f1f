package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.consensus.Timing;

/**
 * Ten replicas take a batch every 16 ms while three fail. The wait runs from a post to a certified
 * head at that replica, in simulated time, so it measures the protocol and not the machine.
 */
@Tag("simulator")
class PeakTest {
  private static final int BEAT_MS = 16;
  private static final List<Integer> FAULTY = List.of(2, 3, 7);
  private static final List<Integer> ORIGINS = List.of(1, 4, 5, 6, 8, 9, 10);

  private Simulation world;
  private int members;

  private void start(Map<Integer, SimLiar> liars) {
    world = new Simulation(new Random(1), 10, Timing.DEFAULT, liars);
    world.nodes.forEach(SimNode::start);
    world.runFor(1000);
    p99(3000);
  }

  private long p99(int durationMs) {
    List<Long> waits = new ArrayList<>();
    int batches = durationMs / BEAT_MS;
    for (int i = 0; i < batches; i++) {
      SimNode origin = world.replica(ORIGINS.get(i / 4 % ORIGINS.size()));
      Item ballot = LocalBoard.ballot(members++);
      world.post(origin, List.of(ballot));
      watch(origin, ballot, world.now, waits);
      world.runFor(BEAT_MS);
    }
    assertTrue(world.runUntil(() -> waits.size() == batches, 5000) >= 0, "a ballot is lost");
    return waits.stream().sorted().toList().get(batches * 99 / 100);
  }

  private void watch(SimNode origin, Item ballot, long postedAt, List<Long> waits) {
    if (world.checker.positionOf(ballot) < origin.view().headSize()) {
      waits.add(world.now - postedAt);
    } else {
      world.after(1, () -> watch(origin, ballot, postedAt, waits));
    }
  }

  /** Within three times the healthy wait around the fault's start, and twice while it lasts. */
  private void assertHardlyNoticed(Stream<SimNode> nodes, Consumer<SimNode> fault) {
    long healthy = p99(10_000);
    nodes.forEach(fault);
    long around = p99(10_000);
    long lasting = p99(10_000);
    assertTrue(
        around <= 3 * healthy && lasting <= 2 * healthy,
        "healthy " + healthy + ", around " + around + ", lasting " + lasting);
  }

  @Test
  void aBatchIsVerifiedByItsOriginAndThreeOthers() {
    start(Map.of());
    int before = world.nodes.stream().mapToInt(node -> node.workers.verified).sum();
    p99(100 * BEAT_MS);
    assertEquals(before + 300, world.nodes.stream().mapToInt(node -> node.workers.verified).sum());
  }

  /** Posts a batch of a hundred ballots this often for 10 s, and counts the rounds. */
  private long roundsUnderLoad(int everyMs) {
    long before = world.replica(1).view().round();
    for (int i = 0; i < 10_000 / everyMs; i++) {
      world.submit(world.replica(1 + i / 2 % 10), LocalBoard.ballots(members, members + 100));
      members += 100;
      world.runFor(everyMs);
    }
    assertTrue(world.runUntil(world::isDone, 100) >= 0, "it has fallen behind");
    return world.replica(1).view().round() - before;
  }

  @Test
  void workersThatShareNoBeatDoNotMultiplyTheRounds() {
    start(Map.of());
    long rounds = roundsUnderLoad(7);
    assertTrue(rounds <= 380, rounds + " rounds in 10 s");
  }

  /** Five workers' certificates come 1 ms apart on every beat, as they do at the peak. */
  @Test
  void aBurstIsOrderedInOneRoundAsSoonAsItIsWhole() {
    start(Map.of());
    List<Long> waits = new ArrayList<>();
    long before = 0;
    for (int beat = 0; beat < 110; beat++) {
      if (beat == 10) {
        before = world.replica(1).view().round();
        waits.clear();
      }
      for (int origin = 1; origin <= 5; origin++) {
        List<Item> batch = LocalBoard.ballots(members, members + 58);
        members += 58;
        world.submit(world.replica(origin), batch);
        if (origin == 5) {
          watch(world.replica(origin), batch.getFirst(), world.now, waits);
        }
        world.runFor(1);
      }
      world.runFor(27);
    }
    assertEquals(100, world.replica(1).view().round() - before);
    long median = waits.stream().sorted().toList().get(waits.size() / 2);
    assertTrue(median <= 10, median + " ms from the last certificate to the head");
  }

  @Test
  void aBusyBoardSendsLittleMoreThanItsVotes() {
    start(Map.of());
    long before = world.nodes.stream().mapToLong(node -> node.messagesSent).sum();
    long rounds = roundsUnderLoad(48);
    long sent = world.nodes.stream().mapToLong(node -> node.messagesSent).sum() - before;
    assertEquals(10_000 / 48, rounds, "a round for each batch, and no leader passed over");
    // Two votes from each to each are 180 envelopes, and a third kind would be 90 more.
    assertTrue(sent <= 230 * rounds, sent / rounds + " envelopes a round");
  }

  @Test
  void threeReplicasFallSilent() {
    start(Map.of());
    assertHardlyNoticed(FAULTY.stream().map(world::replica), node -> node.side = 1);
  }

  @ParameterizedTest(name = "with a backlog of messages: {0}")
  @ValueSource(booleans = {true, false})
  void threeReplicasReturnAfterTenSeconds(boolean paused) {
    start(Map.of());
    long healthy = p99(5000);
    List<SimNode> away = FAULTY.stream().map(world::replica).toList();
    for (SimNode node : away) {
      if (paused) {
        node.pausedUntil = world.now + 10_000;
      } else {
        node.crash(true);
        world.after(10_000, node::start);
      }
    }
    p99(9000);
    long returning = p99(10_000);
    assertTrue(returning <= 2 * healthy, "healthy " + healthy + ", returning " + returning);
    assertTrue(world.runUntil(world::isDone, 1000) >= 0, "they have not caught up");
  }

  @Test
  void threeReplicasAreKilled() {
    start(Map.of());
    assertHardlyNoticed(FAULTY.stream().map(world::replica), node -> node.crash(true));
  }

  @Test
  void threeReplicasTurnSlowBy50Ms() {
    threeReplicasTurnSlow(50);
  }

  /** B811. */
  @Test
  void threeReplicasTurnSlowBy300Ms() {
    threeReplicasTurnSlow(300);
  }

  @ParameterizedTest
  @ValueSource(ints = 15)
  void threeReplicasTurnSlow(int lateMs) {
    start(Map.of());
    assertHardlyNoticed(FAULTY.stream().map(world::replica), node -> node.lateMs = lateMs);
  }

  @Test
  void oneWorkerOfEveryReplicaFallsSilent() {
    start(Map.of());
    assertHardlyNoticed(world.nodes.stream(), node -> node.workers.silentWorker = 1);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TWIN")
  void threeReplicasLie(SimLiar lie) {
    start(Map.of());
    long healthy = p99(5000);
    start(Map.of(2, lie, 3, lie, 7, lie));
    long lying = p99(10_000);
    assertTrue(lying <= 3 * healthy, lie + ": healthy " + healthy + ", lying " + lying);
  }
}
