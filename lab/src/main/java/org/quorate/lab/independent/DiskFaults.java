package org.quorate.lab.independent;

import static org.quorate.lab.independent.LiveElection.both;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Scenarios in which disks are lost, put back from old copies, or damaged. */
final class DiskFaults {
  private static final int ROLL_BLOCK_BYTES = 64 * 32;

  private DiskFaults() {}

  /**
   * With 7 replicas. Two at a time lose their data, until no disk is the one that it began with.
   */
  static void lost(LiveElection e) throws Exception {
    e.each(e.machines, machine -> machine.copyDataTo("old"));
    for (int j = 1; j <= Scenario.AUTHORITIES; j += 2) {
      List<Machine> wiped = both(e.replicas(j), e.authorities(j));
      List<Machine> rolledBack = both(e.replicas(j % 7 + 1), e.authorities(j % 7 + 1));
      List<Machine> all = both(wiped, rolledBack);
      e.kill(all);
      e.each(wiped, machine -> machine.moveDataTo("lost"));
      e.each(rolledBack, machine -> machine.takeDataFrom("old"));
      e.start(all);
      e.awaitHealthy(all);
      e.awaitReceipts("after " + all + " lost data");
    }
    e.close();
    List<Machine> late = both(e.replicas(2, 4), e.authorities(2, 4));
    e.kill(late);
    e.each(late, machine -> machine.moveDataTo("lost"));
    e.start(late);
  }

  /** Bits flip in every file of every running node. They must repair them, and then restart. */
  static void damagedWhileRunning(LiveElection e) throws Exception {
    awaitOlderFiles(e);
    damage(e, 0);
    Thread.sleep(6000);
    e.awaitReceipts("with every running node's disk damaged");
    e.awaitHealthy(e.machines);
    e.kill(e.machines);
    restartAndClose(e);
  }

  /** Every node is killed, and starts on files in which bits have flipped. */
  static void damagedWhileStopped(LiveElection e) throws Exception {
    awaitOlderFiles(e);
    e.kill(e.machines);
    damage(e, 1);
    restartAndClose(e);
  }

  /** A sequencer files away its log 1,024 entries at a time. */
  static void awaitOlderFiles(LiveElection e) throws Exception {
    e.await("1,200 have voted", () -> e.receiptsSince(0) >= 1200);
  }

  static void restartAndClose(LiveElection e) throws Exception {
    e.start(e.machines);
    e.awaitReceipts("after every node started on a disk that was damaged");
    e.awaitHealthy(e.machines);
    e.close();
  }

  /** No two replicas are hit in the same part of a file, nor two nodes in one block of the roll. */
  private static void damage(LiveElection e, int round) throws Exception {
    RandomGenerator random = new SplittableRandom(1);
    int nodes = e.machines.size();
    int replicas = e.replicas().size();
    int flipped = 0;
    for (int n = 0; n < nodes; n++) {
      Machine machine = e.machines.get(n);
      int part = 2 * (machine.number % replicas) + round;
      flipped += Disks.flipInEachFile(machine.data(), part, 2 * replicas, random);
      Path roll = machine.dir.resolve("election/roll");
      long blocks = Files.size(roll) / ROLL_BLOCK_BYTES;
      for (long block = 2L * n + round; block < blocks; block += 2L * nodes) {
        for (int entry = 0; entry < 64; entry += 2) {
          Disks.flip(
              roll, 32 + block * ROLL_BLOCK_BYTES + 32L * entry + random.nextInt(32), random);
        }
      }
    }
    e.note("flipped a bit in each of " + flipped + " data files, and bits in every roll");
  }

  /**
   * With 4 replicas. Three start on empty folders, and later get their disks back. Then all four
   * do, and are restored from a mirror. Neither time may a second log begin.
   */
  static void emptyQuorum(LiveElection e) throws Exception {
    List<Machine> quorum = e.replicas(1, 2, 3);
    runEmpty(e, quorum, "intact");
    e.each(quorum, machine -> machine.takeDataFrom("intact"));
    e.start(quorum);
    e.awaitReceipts("after the quorum got its disks back");
    e.awaitHealthy(e.machines);

    e.awaitVoters();
    e.require("mirror election --replicas --out backup");
    runEmpty(e, e.replicas(), "lost");
    e.each(e.replicas(), machine -> machine.moveDataTo("empty"));

    String stopped = " --without replica-1,replica-2,replica-3,replica-4";
    e.require(
        e.replicas().stream()
            .map(
                r ->
                    "replica restore%s --data %s/data --from backup".formatted(r.own(), r)
                        + stopped)
            .toArray(String[]::new));
    e.start(e.replicas());
    e.awaitReceipts("after the board was restored");
    e.close();
  }

  private static void runEmpty(LiveElection e, List<Machine> some, String aside) throws Exception {
    e.kill(some);
    e.voters.arriving(true);
    e.each(some, machine -> machine.moveDataTo(aside));
    e.withoutQuorum(
        () -> {
          e.start(some);
          for (Machine replica : some) {
            e.await(replica + " answers", () -> e.headPoller.get(replica, "/status").status() != 0);
          }
          Thread.sleep(5000);
          e.expectStopped("joining");
          Machine first = some.getFirst();
          e.expectRefusal(
              "replica restore --yes%s --data %s/refused".formatted(first.own(), first), "entries");
          e.kill(some);
        });
  }
}
