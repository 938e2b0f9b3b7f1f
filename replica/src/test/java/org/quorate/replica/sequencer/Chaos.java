package org.quorate.replica.sequencer;

import static org.quorate.replica.sequencer.SimChecker.check;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.quorate.consensus.Block;
import org.quorate.consensus.History;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Message;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.Timing;
import org.quorate.consensus.Vote;
import org.quorate.tlog.Merkle;

/**
 * One seed's run: a few seconds of ballots under random faults, then a healed network on which all
 * of them must be certified in time, then silence. Liars lie throughout.
 */
final class Chaos {
  /** The promise: receipts flow this soon after a quorum returns. */
  private static final long HEALED_LIMIT_MS = 3000;

  /** Lying leaders may each waste a time-out, which the faults before may have lengthened. */
  private static final long HEALED_LIMIT_WITH_LIARS_MS = 10_000;

  /** Longer than any run's faults, so that no replica settles for less than a quorum of others. */
  private static final Duration LONG_GRACE = Duration.ofSeconds(8);

  /** What a run that broke no promise went through. */
  record Outcome(
      int liars,
      boolean longGrace,
      long healedMs,
      long rounds,
      long entries,
      int disksLost,
      int forgottenFinalizes,
      long trace) {}

  private final Random random;
  private final Simulation world;
  private final Map<Integer, SimLiar> liars = new TreeMap<>();
  private final Map<SimNode, SimDisk> backups = new HashMap<>();
  private final boolean longGrace;
  private final int faultsMs;
  private int disksLost;

  private Chaos(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    int size = oneOf(4, 4, 4, 4, 4, 4, 7, 7, 7, 10);
    int faults = new Membership(size).faults();
    longGrace = random.nextInt(8) == 0;
    for (int count = longGrace ? faults : random.nextInt(faults + 1); liars.size() < count; ) {
      SimLiar lie = random.nextInt(3) == 0 ? SimLiar.TWIN : oneOf(SimLiar.values());
      liars.put(1 + random.nextInt(size), lie);
    }
    Timing usual = Timing.DEFAULT;
    Timing timing =
        longGrace
            ? new Timing(
                usual.paceMs(),
                usual.timeoutMs(),
                usual.beatMs(),
                usual.idleBeatMs(),
                LONG_GRACE.toMillis())
            : usual;
    world = new Simulation(random, size, timing, liars);
    faultsMs = random.nextInt(1000, 6000);
  }

  /** Runs a seed, and throws {@link AssertionError} if any promise is broken. */
  static Outcome run(long seed) {
    return run(seed, Stretch.Length.USUAL);
  }

  /** No run is long enough to complete a stretch of the usual length. */
  static Outcome runWithShortStretches(long seed) {
    return run(seed, new Stretch.Length(8, 5));
  }

  private static Outcome run(long seed, Stretch.Length stretches) {
    try {
      Chaos chaos = new Chaos(seed);
      chaos.world.stretches = stretches;
      return chaos.run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }

  private Outcome run() {
    world.nodes.forEach(node -> world.after(random.nextInt(100), node::start));
    scheduleLoad();
    for (int faults = random.nextInt(4, oneOf(12, 40, 80)); faults > 0; faults--) {
      world.at(random.nextInt(faultsMs), this::fault);
    }
    world.runFor(faultsMs);

    heal();
    world.post(world.anyUsable(), LocalBoard.ballots(1000, 1001));
    long limit = liars.isEmpty() ? HEALED_LIMIT_MS : HEALED_LIMIT_WITH_LIARS_MS;
    long healedMs =
        world.runUntil(world::isDone, limit + (longGrace ? 2 * LONG_GRACE.toMillis() : 0));
    check(healedMs >= 0, "not everything was certified in time after healing");
    if (liars.isEmpty()) {
      checkSilence();
    }
    SimChecker checker = world.checker;
    return new Outcome(
        liars.size(),
        longGrace,
        healedMs,
        checker.highestRound,
        checker.size(),
        disksLost,
        checker.nullifiedAfterForgottenFinalize,
        world.trace);
  }

  private void scheduleLoad() {
    int gapMs = oneOf(10, 40, 40, 150, 150, 600);
    int members = 3 * faultsMs / gapMs + 2;
    for (int time = 0; time < faultsMs; time += 1 + random.nextInt(2 * gapMs)) {
      List<Item> items = new ArrayList<>();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        items.add(item(Item.Kind.BALLOT, 2000 + random.nextInt(members)));
      }
      world.at(time, () -> world.post(anyNode(), items));
    }
    for (int liar : liars.keySet()) {
      world.at(random.nextInt(faultsMs), world.replica(liar).workers::sendInvalid);
    }
    if (random.nextInt(5) == 0) {
      for (int count = 0; count < 12; count++) {
        Item item = count < 2 ? item(Item.Kind.CLOSE, 0) : item(Item.Kind.OPENING, 1 + count / 8);
        int time = random.nextInt(faultsMs / 2, faultsMs);
        world.at(time, () -> world.post(anyNode(), List.of(item)));
      }
    }
  }

  private Item item(Item.Kind kind, int key) {
    byte[] entry = {
      (byte) kind.name().charAt(0), (byte) (key >> 8), (byte) key, (byte) random.nextInt(8)
    };
    return new Item(kind, key, Merkle.leaf(entry).bytes());
  }

  private void fault() {
    SimNode leader = world.replica(world.members.leader(world.checker.highestRound));
    SimNode node = random.nextInt(3) == 0 ? leader : anyNode();
    switch (random.nextInt(15)) {
      case 0, 1 -> {
        world.delayMs = oneOf(1, 1, 5, 30, 100);
        world.jitterMs = oneOf(1, 10, 50, 200, 600);
        world.loss = oneOf(0.0, 0.0, 0.02, 0.1, 0.4);
        world.stragglers = oneOf(0.0, 0.0, 0.05);
      }
      case 2 -> {
        world.oneWay = random.nextBoolean();
        int odds = oneOf(2, 4);
        world.nodes.forEach(each -> each.side = random.nextInt(odds) == 0 ? 1 : 0);
      }
      case 3 -> {
        world.nodes.forEach(each -> each.side = 0);
        world.filter = null;
      }
      case 4 -> world.filter = dropOneKind(random.nextBoolean() ? node.replica : 0);
      case 5 -> {
        node.clockRate = oneOf(0.3, 0.9, 1.0, 1.1, 3.0, 10.0);
        node.slownessMs = oneOf(1, 10, 100);
        node.lateMs = oneOf(0, 0, 30, 300);
        node.workers.silentWorker = oneOf(-1, 0, 1);
      }
      case 6 -> node.pausedUntil = Math.min(faultsMs, world.now + random.nextInt(2000));
      case 7 -> bounce(node, random.nextBoolean());
      case 8, 9 -> node.disk.failAfter(random.nextInt(24));
      case 10 -> {
        if (random.nextInt(3) == 0) {
          world.nodes.forEach(each -> bounce(each, true));
        }
      }
      case 11 -> world.nodes.forEach(each -> backups.put(each, each.disk.copy()));
      case 12 -> {
        // The worst time to forget: when it alone has seen a round end.
        world.filter = dropOneKind(node.replica);
        world.at(Math.min(faultsMs, world.now + random.nextInt(200)), () -> loseDisk(node));
      }
      default -> loseDisk(node);
    }
  }

  /** Loses one kind of message: all that is not for the spared replica. */
  private Simulation.Filter dropOneKind(int spared) {
    Object kind = oneOf(Vote.Kind.NOTARIZE, Vote.Kind.NULLIFY, Vote.Kind.FINALIZE, Block.class);
    return (_, to, message) -> to != spared && kind.equals(kindOf(message));
  }

  private static Object kindOf(Message message) {
    return switch (message) {
      case Vote vote -> vote.kind();
      case QuorumCertificate certificate -> certificate.kind();
      case History _ -> Block.class;
      default -> message.getClass();
    };
  }

  private void bounce(SimNode node, boolean losePower) {
    node.crash(losePower);
    world.after(random.nextInt(oneOf(20, 300, 2000)), node::start);
  }

  /** Liars and lost disks number at most f together; with the long grace, one disk more. */
  private void loseDisk(SimNode node) {
    long faulty = world.nodes.stream().filter(each -> each != node && isAmnesiac(each)).count();
    int allowed = world.members.faults() + (longGrace ? 1 : 0);
    if (node.isHonest() && faulty + liars.size() >= allowed) {
      return;
    }
    SimDisk disk = oneOf(new SimDisk(), backups.getOrDefault(node, new SimDisk()), node.disk);
    SimDisk replacement = disk.copy();
    if (disk == node.disk) {
      replacement.corrupt(random);
    }
    node.loseDisk(replacement);
    disksLost++;
    if (random.nextInt(3) == 0) {
      node.start();
      node.hearEchoes();
    } else {
      bounce(node, true);
    }
  }

  private static boolean isAmnesiac(SimNode node) {
    return node.isHonest() && node.hasAmnesia();
  }

  /** Ends the faults, but leaves as many replicas down as the liars leave room for, or fewer. */
  private void heal() {
    world.delayMs = oneOf(1, 1, 30);
    world.jitterMs = 2;
    world.loss = 0;
    world.stragglers = 0;
    world.filter = null;
    int room = world.members.faults() - liars.size();
    for (int down = random.nextInt(room + 1); down > 0; down--) {
      SimNode node = world.anyUsable();
      node.dead = true;
      node.crash(true);
    }
    for (SimNode node : world.nodes) {
      node.side = 0;
      node.clockRate = Math.clamp(node.clockRate, 0.9, 1.1);
      node.slownessMs = 1;
      node.lateMs = 0;
      node.disk.failAfter(-1);
      node.start();
    }
  }

  private void checkSilence() {
    world.runFor(4000);
    long written = bytesWritten();
    world.runFor(2000);
    check(bytesWritten() == written, "an idle board writes to its disks");
  }

  private long bytesWritten() {
    return world.nodes.stream().mapToLong(node -> node.disk.bytesWritten).sum();
  }

  private SimNode anyNode() {
    return world.nodes.get(random.nextInt(world.nodes.size()));
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
