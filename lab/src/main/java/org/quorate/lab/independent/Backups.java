package org.quorate.lab.independent;

import static org.quorate.lab.independent.LiveElection.both;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;

/** A scenario in which operators put old copies of their data folders back. */
final class Backups {
  private static final Duration PAST_THE_WAIT_FOR_WITNESSES = Duration.ofSeconds(5);

  private Backups() {}

  /**
   * Three of 4 replicas are put back from files. They must sign nothing, an old mirror must be
   * refused, and the board goes on by the steps of docs/recovery.md.
   */
  static void restore(LiveElection e) throws Exception {
    List<Machine> quorum = e.replicas(1, 2, 3);
    e.awaitMinimumTurnout();
    e.awaitVoters();
    e.each(quorum, machine -> machine.copyDataTo("files"));
    e.each(putBackLater(e), machine -> machine.copyDataTo("snapshot"));
    e.require("mirror election --replicas --out stale");
    e.voters.arriving(true);
    e.awaitReceipts("after the backups");
    e.awaitVoters();
    int size = e.replicas().stream().mapToInt(e.headPoller::size).max().orElseThrow();
    Machine intact = e.replicas().getLast();
    e.await(intact + " has every receipt", () -> e.headPoller.size(intact) >= size);

    e.kill(quorum);
    e.each(quorum, machine -> machine.takeDataFrom("files"));
    e.withoutQuorum(
        () -> {
          e.start(quorum);
          e.voters.arriving(true);
          for (Machine replica : quorum) {
            e.await(replica + " answers", () -> e.headPoller.get(replica, "/status").status() != 0);
          }
          Thread.sleep(3000);
          e.voters.arriving(false);
          e.expectStopped("joining");

          e.expectRefusal(restoring(quorum.getFirst(), "refused", "stale"), "entries");
          e.require("mirror election --replicas --saved --out fresh");

          e.require(
              e.replicas().stream().map(r -> restoring(r, "new", "fresh")).toArray(String[]::new));
          e.kill(e.replicas());
        });
    e.each(e.replicas(), machine -> machine.takeDataFrom("new"));
    e.start(e.replicas());
    e.voters.arriving(true);
    e.awaitReceipts("after the board was restored");
    e.close();
  }

  /**
   * After the result, every replica and five authorities are put back from disk snapshots, which no
   * node can tell from its own disk. The other two authorities keep the board from going on, even
   * if it restarts without them. Put back once more with those out of reach, it does go on, and the
   * officer closes that shorter log. Nobody may open it.
   */
  static void secondClose(LiveElection e) throws Exception {
    List<Machine> back = putBackLater(e);
    e.kill(back);
    e.seen.wentBack = System.currentTimeMillis();
    for (Machine replica : e.replicas()) {
      Files.delete(replica.dir.resolve("snapshot/sequencer/stamp"));
      Disks.copy(replica.dir.resolve("snapshot"), replica.dir.resolve("same-snapshot"));
    }
    e.each(back, machine -> machine.takeDataFrom("snapshot"));
    e.start(back);
    awaitRefusal(e);

    e.kill(e.replicas());
    e.each(e.authorities(6, 7), Machine::pause);
    e.start(e.replicas());
    awaitRefusal(e);
    Thread.sleep(PAST_THE_WAIT_FOR_WITNESSES);
    awaitRefusal(e);

    e.kill(e.replicas());
    e.each(e.replicas(), replica -> replica.takeDataFrom("same-snapshot"));
    e.start(e.replicas());
    e.awaitHealthy(e.replicas());
    e.require(Closings.ORDER);
    e.each(e.authorities(6, 7), Machine::resume);
    for (Machine authority : e.authorities(1, 2, 3, 4, 5)) {
      e.await(
          authority + " has stopped for the fork",
          () -> e.headPoller.get(authority, "/evidence").status() == 200);
    }
    e.require("mirror election --replicas --out second");
    e.expectRefusal("result second --out second-result", "(?i)waiting");
  }

  private static void awaitRefusal(LiveElection e) throws Exception {
    for (Machine replica : e.replicas()) {
      e.await(
          replica + " says that the board may need restoring",
          () -> e.headPoller.get(replica, "/health").text().contains("restoring"));
    }
  }

  private static List<Machine> putBackLater(LiveElection e) {
    return both(e.replicas(), e.authorities(1, 2, 3, 4, 5));
  }

  private static String restoring(Machine replica, String folder, String mirror) {
    return "replica restore%s --data %s/%s --from %s"
        .formatted(replica.own(), replica, folder, mirror);
  }
}
