package org.quorate.lab.independent;

import static org.quorate.lab.independent.LiveElection.both;
import static org.quorate.lab.independent.StatusExit.NO_MARGIN;
import static org.quorate.lab.independent.StatusExit.WELL;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.quorate.lab.independent.Launcher.Ran;

/**
 * Holds what operators are told against what members and readers get meanwhile, and against the
 * number of nodes that are left.
 */
record Comparison(LiveElection e) {
  /** A process that has been cut off for this long must say so. */
  private static final long NOTICE_MS = 6000;

  /** What a node that has just started gets to catch up, if it can. */
  private static final Duration CATCH_UP = Duration.ofSeconds(30);

  /** Counters wait 30 s for silent nodes before the close, and may again before they open. */
  private static final Duration COUNT = Duration.ofMinutes(2);

  /** No result may come for so long while status exits with 1. It outlasts one such wait. */
  private static final Duration NO_COUNT = Duration.ofSeconds(35);

  void awaitNotice(List<Machine> started) throws Exception {
    for (Machine machine : started) {
      e.await(machine + " answers", () -> e.headPoller.get(machine, "/health").status() != 0);
    }
    Thread.sleep(NOTICE_MS);
    comesTrue(CATCH_UP, () -> healthy(started).equals(started));
  }

  void awaitAllWell() throws Exception {
    e.awaitHealthy(e.machines);
    e.await("status exits with 0", () -> StatusExit.of(e.status()) == WELL);
  }

  /** Members come only while they are watched, or the roll would run out. */
  void whileVoting(List<Machine> struck, Outage outage) throws Exception {
    e.voters.arriving(true);
    List<Machine> left = e.machines.stream().filter(one -> !struck.contains(one)).toList();
    List<Machine> back = outage == Outage.WIPED ? healthy(struck) : List.of();
    long from = System.currentTimeMillis();
    Ran said = e.status();
    e.expectStatus(
        said,
        promisedWith(both(left, back)),
        promisedWith(both(left, struck.stream().filter(outage::mayLeaveWorking).toList())),
        "with %s %s".formatted(struck, outage));
    List<Machine> well = healthyBeside(said, outage.leavesAnswering() ? e.machines : left);
    expectLogs(well);
    if (StatusExit.of(said).goesOn()) {
      e.awaitReceipts("while status exits with " + said.status());
      e.expect(
          well.containsAll(left), "members vote, yet only " + well + " are healthy of " + left);
      int size = boardSize(well);
      for (Machine machine : well) {
        e.await(machine + " is healthy, and follows", () -> e.headPoller.size(machine) >= size);
      }
    } else {
      expectNoVoting(said, from, struck, outage, well);
    }
    e.voters.arriving(false);
  }

  /** Members may still vote if it is the count that status gives up on. */
  private void expectNoVoting(
      Ran said, long from, List<Machine> struck, Outage outage, List<Machine> well)
      throws InterruptedException {
    int before = boardSize(well);
    Thread.sleep(NOTICE_MS);
    if (e.receiptsSince(from) > 0) {
      long following = e.authorities().stream().filter(a -> e.headPoller.size(a) > before).count();
      e.expect(
          outage == Outage.CALLS_LOST && following < Scenario.THRESHOLD,
          "members got receipts, and %d counters follow, yet status said %s"
              .formatted(following, said));
    } else if (struck.stream().filter(e.authorities()::contains).count() < Scenario.THRESHOLD) {
      // Enough authorities were left to take ballots, so it is the board that fails them all.
      e.expect(well.isEmpty(), "no member can vote, yet " + well + " are healthy");
    }
  }

  void afterVoting(Map<Machine, Outage> inForce) throws Exception {
    List<Machine> asked =
        e.machines.stream()
            .filter(one -> inForce.get(one) == null || inForce.get(one).leavesAnswering())
            .toList();
    List<Machine> working = healthy(asked);
    Ran said = e.status();
    List<Machine> well = healthyBeside(said, asked);
    expectLogs(well);
    if (!StatusExit.of(said).goesOn()) {
      boolean served = comesTrue(NO_COUNT, () -> isServed(asked));
      said = e.status();
      e.note("readers get a result: %b, and status exits with %d".formatted(served, said.status()));
      if (served) {
        e.expectStatus(said, WELL, "after readers got the result");
      }
      if (!StatusExit.of(said).goesOn()) {
        return;
      }
    }
    // An authority that is out may have opened before, so there may be more margin than shows.
    e.expectStatus(said, promisedWith(working), WELL, "with %s healthy".formatted(working));
    e.await(
        "readers get a result while status exits with " + said.status(),
        COUNT,
        () -> isServed(asked));
    if (StatusExit.of(said) == NO_MARGIN) {
      e.expectStatus(e.status(), WELL, "after readers got the result");
    }
    for (Machine machine : well) {
      if (machine.role.equals("authority")) {
        e.await(
            machine + " is healthy, and gives the result",
            () -> e.headPoller.field(machine, "/result", "state").equals("final"));
      }
    }
  }

  /** Whether a replica gives a current answer, and a log with enough openings for the result. */
  private boolean isServed(List<Machine> asked) {
    return asked.stream()
        .filter(e.replicas()::contains)
        .filter(replica -> e.headPoller.get(replica, "/credentials").status() == 200)
        .map(e.headPoller::log)
        .flatMap(Optional::stream)
        .anyMatch(log -> log.stream().filter(LogReplay::isOpening).count() >= Scenario.THRESHOLD);
  }

  private List<Machine> healthyBeside(Ran said, List<Machine> asked) throws Exception {
    List<Machine> well = healthy(asked);
    e.note("status exits with %d, and these are healthy: %s".formatted(said.status(), well));
    return well;
  }

  private void expectLogs(List<Machine> well) {
    for (Machine replica : well.stream().filter(e.replicas()::contains).toList()) {
      e.expect(e.headPoller.log(replica).isPresent(), replica + " is healthy, and serves no log");
    }
  }

  private List<Machine> healthy(List<Machine> some) {
    return some.stream().filter(one -> e.headPoller.get(one, "/health").status() == 200).toList();
  }

  private int boardSize(List<Machine> asked) {
    return asked.stream()
        .filter(e.replicas()::contains)
        .mapToInt(e.headPoller::size)
        .max()
        .orElse(0);
  }

  /** With 7 authorities, casting needs as many as the count. */
  private StatusExit promisedWith(List<Machine> working) {
    return StatusExit.withSpare(
        Math.min(
            working.stream().filter(e.authorities()::contains).count() - Scenario.THRESHOLD,
            working.stream().filter(e.replicas()::contains).count()
                - e.manifest.definition().quorum()));
  }

  private static boolean comesTrue(Duration within, BooleanSupplier condition)
      throws InterruptedException {
    for (long end = System.nanoTime() + within.toNanos(); !condition.getAsBoolean(); ) {
      if (System.nanoTime() - end > 0) {
        return false;
      }
      Thread.sleep(1000);
    }
    return true;
  }
}
