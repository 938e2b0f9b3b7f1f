package org.quorate.lab.independent;

import static org.quorate.lab.independent.LiveElection.both;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.quorate.lab.independent.Launcher.Ran;

/**
 * Kills or pauses drawn sets of nodes, and holds what operators are told against what members and
 * readers get meanwhile. It does not work out from the faults which of those ought to be served.
 */
final class RandomOutages {
  private static final int ROUNDS = 6;

  /** A process that has been cut off for this long must say so. */
  private static final long NOTICE_MS = 6000;

  private final Random random;

  RandomOutages(long seed) {
    random = new Random(seed);
  }

  void play(LiveElection e) throws Exception {
    for (int round = 0; round < ROUNDS; round++) {
      List<Machine> struck = both(draw(e.replicas(), 2), draw(e.authorities(), 4));
      boolean pausing = random.nextBoolean();
      if (pausing) {
        e.note("pausing " + struck);
        e.each(struck, Machine::pause);
      } else {
        e.kill(struck);
      }
      // Members come only while they are watched, or the roll would run out.
      e.voters.arriving(false);
      Thread.sleep(NOTICE_MS);
      e.voters.arriving(true);
      compare(e, struck);
      e.voters.arriving(false);
      if (pausing) {
        e.each(struck, Machine::resume);
      } else {
        e.start(struck);
      }
      e.awaitHealthy(e.machines);
      e.await("status exits with 0", () -> status(e).status() == 0);
      e.voters.arriving(true);
      e.awaitReceipts("with every node back");
    }
    e.close();
  }

  private List<Machine> draw(List<Machine> from, int most) {
    List<Machine> all = new ArrayList<>(from);
    Collections.shuffle(all, random);
    return all.subList(0, random.nextInt(most + 1));
  }

  private static Ran status(LiveElection e) throws Exception {
    return e.run("status --election election");
  }

  private static void compare(LiveElection e, List<Machine> struck) throws Exception {
    long from = System.currentTimeMillis();
    Ran said = status(e);
    List<Machine> left = e.machines.stream().filter(one -> !struck.contains(one)).toList();
    List<Machine> well =
        left.stream().filter(one -> e.headPoller.get(one, "/health").status() == 200).toList();
    List<Machine> boardsWell = well.stream().filter(e.replicas()::contains).toList();
    e.note("status exits with %d, and these are healthy: %s".formatted(said.status(), well));
    for (Machine replica : boardsWell) {
      e.expect(e.headPoller.log(replica).isPresent(), replica + " is healthy, and serves no log");
    }
    if (said.status() == 0) {
      e.awaitReceipts("while status exits with 0");
      e.expect(well.equals(left), "members vote, yet only " + well + " are healthy of " + left);
      return;
    }
    Thread.sleep(NOTICE_MS);
    e.expect(e.receiptsSince(from) == 0, "members got receipts, yet status said " + said);
    // Enough authorities were left to take ballots, so it is the board that fails them all.
    if (struck.stream().filter(e.authorities()::contains).count() <= Scenario.AUTHORITIES / 2) {
      e.expect(well.isEmpty(), "no member can vote, yet " + well + " are healthy");
    }
  }
}
