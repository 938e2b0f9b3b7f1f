package org.quorate.lab.independent;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.independent.Recording.Outcome;
import org.quorate.net.Request;

/** Scenarios in which more members come than can be served, and voting ends while they wait. */
final class Backlogs {
  /** A member with no answer after this long is lost, as in a drill. */
  static final Duration LAST_ANSWER = Duration.ofMinutes(2);

  private static final int CROWD = 3000;
  private static final Duration RUSH = Duration.ofSeconds(3);
  private static final int A_LINE = 100;

  private Backlogs() {}

  /** A crowd comes while the authorities share one core. All must get their receipts so. */
  static void overload(LiveElection e) throws Exception {
    Runnable crowd = e.voters.largeRush(CROWD, RUSH);
    e.awaitMinimumTurnout();
    // Newcomers wait for handshakes, so it takes others, greeted before, to make a line at the
    // gate.
    CountDownLatch go = new CountDownLatch(1);
    e.voters.rush(CROWD / 2, Duration.ofSeconds(8), go);
    Thread.sleep(10_000);
    starve(e.authorities());
    go.countDown();
    crowd.run();
    awaitLine(e);
    Thread.sleep(RUSH);
    e.awaitVoters(LAST_ANSWER);
    e.voters.arriving(true);
    e.close();
  }

  /**
   * The deadline passes while a crowd waits for authorities that share one core. Newcomers wait for
   * handshakes, so it takes others, who were greeted before, to make a line at the gate.
   */
  static void deadline(LiveElection e) throws Exception {
    long deadline = e.manifest.definition().closes().toEpochMilli();
    CountDownLatch go = new CountDownLatch(1);
    Closings.sleepUntil(deadline - 15_000);
    e.voters.rush(CROWD / 2, Duration.ofSeconds(8), go);
    Closings.sleepUntil(deadline - 5000);
    starve(e.authorities());
    go.countDown();
    e.voters.rush(CROWD, RUSH);
    awaitLine(e);
    Closings.sleepUntil(e.seen.mayClose);
    awaitAnswers(e);
  }

  /**
   * The board stalls under a crowd. The officer closes as it returns, with ballots under way. Her
   * order is signed beforehand, since the crowd may be gone in the time that her command takes.
   */
  static void close(LiveElection e) throws Exception {
    e.awaitMinimumTurnout();
    byte[] order = Closings.signOrder(e);
    e.each(e.replicas(1, 2), Machine::pause);
    e.withoutQuorum(
        () -> {
          e.voters.rush(CROWD, RUSH);
          awaitLine(e);
          Thread.sleep(RUSH);
        });
    e.each(e.replicas(1, 2), Machine::resume);
    postOrder(e, order);
    awaitAnswers(e);
  }

  static void postOrder(LiveElection e, byte[] order) throws Exception {
    e.seen.mayClose = System.currentTimeMillis();
    Machine replica = e.replicas().getLast();
    e.await(
        "the order is logged",
        () -> e.headPoller.ask(replica, Request.post("/close", order)).status() == 200);
  }

  /** The close fell in the backlog only if some who came well before it were too late. */
  static void awaitAnswers(LiveElection e) throws Exception {
    e.awaitVoters(LAST_ANSWER);
    long before = e.seen.mayClose - RUSH.toMillis();
    Set<Outcome> late = Set.of(Outcome.CLOSED, Outcome.ENDED);
    e.expect(
        e.seen.votes.stream().anyMatch(v -> v.began() < before && late.contains(v.outcome())),
        "the backlog was gone before the close");
  }

  private static void awaitLine(LiveElection e) throws Exception {
    e.await(
        A_LINE + " members wait in line",
        () ->
            e.authorities().stream()
                    .map(authority -> e.headPoller.field(authority, "/line", "waiting"))
                    .filter(waiting -> !waiting.isEmpty())
                    .mapToInt(Integer::parseInt)
                    .sum()
                >= A_LINE);
  }

  /** The core is picked at random, since other scenarios run beside this one. */
  static void starve(List<Machine> some) throws IOException {
    List<Integer> cores = allCores();
    Collections.shuffle(cores);
    for (Machine machine : some) {
      machine.confineTo(new Cores(cores.subList(0, 1)));
    }
  }

  static List<Integer> allCores() throws IOException {
    Cores.Split all = Cores.split(1);
    List<Integer> cores = new ArrayList<>(all.voters().numbers());
    cores.addAll(all.servers().numbers());
    return cores;
  }
}
