package org.quorate.lab.independent;

import static org.quorate.lab.independent.LiveElection.both;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.OfficerKeyring;
import org.quorate.lab.fixture.memory.WrongOpenings;
import org.quorate.lab.independent.Electorate.Holder;
import org.quorate.net.Request;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.Opening;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;
import org.quorate.voter.visit.Verdict;

/** Scenarios about when voting ends, and who is there to count. */
final class Closings {
  static final String ORDER = "close --election election --keys officer.key --yes";

  private Closings() {}

  /**
   * The board is down across the deadline, and four authorities move it. The other three sign a
   * still later one, which is too few. The election then closes by the clock.
   */
  static void extension(LiveElection e) throws Exception {
    long deadline = e.manifest.definition().closes().toEpochMilli();
    sleepUntil(deadline - 5000);
    e.kill(e.replicas(1, 2, 3));
    long later = deadline + 40_000;
    e.withoutQuorum(
        () -> {
          sleepUntil(deadline + 1000 * Preparation.GRACE_S + 2000);
          e.voters.arriving(false);
          extend(e, e.authorities(1, 3, 5, 7), later);
          extend(e, e.authorities(2, 4, 6), later + 600_000);
          e.kill(e.authorities(3, 4));
        });
    e.seen.deadlines.add(later);
    e.seen.mayClose = later + 1000 * Preparation.GRACE_S;
    e.start(both(e.replicas(1, 2, 3), e.authorities(3, 4)));
    e.voters.arriving(true);
    e.awaitReceipts("after the old deadline");
    sleepUntil(e.seen.mayClose + 1000);
  }

  /**
   * Four authorities are down at the deadline, so the close cannot be logged. Ballots that were
   * made in time and are posted after the grace must not count, even once every replica has
   * restarted in turn. The board then restarts as a whole, and must wait for a fourth authority.
   */
  static void deadline(LiveElection e) throws Exception {
    long deadline = e.manifest.definition().closes().toEpochMilli();
    List<Callable<Verdict>> late = new ArrayList<>();
    for (Holder her : e.voters.reserve(8)) {
      late.add(e.voters.prepare(her, false));
    }
    sleepUntil(deadline - 2000);
    e.kill(e.authorities(2, 4, 6, 7));
    e.voters.arriving(false);
    sleepUntil(deadline + 1000 * Preparation.GRACE_S + 3000);
    for (Callable<Verdict> post : late) {
      e.voters.visit(
          () -> {
            Verdict verdict = post.call();
            ProofCheck.require(verdict instanceof Verdict.Closed, "a late ballot got " + verdict);
            return verdict;
          });
    }
    Thread.sleep(3000);
    for (Machine replica : e.replicas()) {
      e.kill(List.of(replica));
      e.start(List.of(replica));
      e.awaitHealthy(e.replicas());
    }
    Thread.sleep(3000);
    e.kill(e.replicas());
    e.start(e.replicas());
    for (Machine replica : e.replicas()) {
      e.await(replica + " answers", () -> e.headPoller.get(replica, "/health").status() == 503);
    }
    Thread.sleep(5000);
    for (Machine replica : e.replicas()) {
      e.expect(
          e.headPoller.get(replica, "/health").status() != 200,
          replica + " started on the word of three authorities");
    }
    e.seen.mayClose = System.currentTimeMillis();
    e.start(e.authorities(7));
    e.awaitHealthy(e.replicas());
  }

  static void extend(LiveElection e, List<Machine> signers, long until)
      throws InterruptedException {
    e.require(
        signers.stream()
            .map(a -> "election extend --yes --closes " + Preparation.time(until) + a.own())
            .toArray(String[]::new));
  }

  static void sleepUntil(long time) throws InterruptedException {
    Thread.sleep(Math.max(0, time - System.currentTimeMillis()));
  }

  /**
   * The officer tries to close too soon: by her command, and then with an order of her own. No node
   * fails.
   */
  static void early(LiveElection e) throws Exception {
    e.awaitVoters();
    e.seen.calmFrom = System.currentTimeMillis();
    e.expect(
        e.receiptsSince(0) < Scenario.MINIMUM_TURNOUT, "too many voted before the first order");
    e.expectRefusal(ORDER, Scenario.MINIMUM_TURNOUT + " ballots");
    byte[] order = signOrder(e);
    e.voters.admitAtMost(Electorate.EVERYONE);
    e.voters.arriving(true);
    postInVain(e, order);
    e.awaitMinimumTurnout();
    postInVain(e, order);
    e.awaitReceipts("after the early orders");
    e.close();
  }

  /** The officer's order for the first replica's latest head. */
  static byte[] signOrder(LiveElection e) throws IOException {
    TreeHead head = head(e, e.headPoller.size(e.replicas().getFirst()));
    var key = OfficerKeyring.read(e.dir.resolve("officer.key")).signing();
    return Close.ordered(e.manifest, key, Instant.now(), head).encode(e.manifest);
  }

  private static void postInVain(LiveElection e, byte[] order) {
    for (Machine replica : e.replicas()) {
      int status = e.headPoller.ask(replica, Request.post("/close", order)).status();
      e.expect(status == 409 || status == 422, replica + " answered an early order with " + status);
    }
  }

  /**
   * Three authorities are left at the close. A wrong opening in a fourth's name gives no result
   * either. One more then returns without its data, and the count must come.
   */
  static void fewAuthorities(LiveElection e) throws Exception {
    e.kill(e.authorities(1, 2, 3));
    e.awaitReceipts("with 3 authorities killed");
    e.awaitMinimumTurnout();
    e.kill(e.authorities(4));
    // Nobody can finish a ballot now, so the command would wait its whole five minutes for them.
    e.close(ORDER + " --now");
    e.awaitVoters();
    for (Machine left : e.authorities(5, 6, 7)) {
      e.await(
          left + " has opened", () -> e.headPoller.field(left, "/status", "opened").equals("true"));
    }
    postWrongOpening(e, e.authorities(1).getFirst());
    Thread.sleep(3000);
    for (Machine left : e.authorities(5, 6, 7)) {
      String state = e.headPoller.field(left, "/result", "state");
      e.expect(state.equals("waiting"), left + " says \"" + state + "\" with three right openings");
    }
    e.require("mirror election --replicas --out too-few");
    e.expectRefusal("result too-few --out guessed", "(?i)waiting");
    e.expect(!Files.exists(e.dir.resolve("guessed/result.json")), "a result was guessed");
    e.each(e.authorities(2), machine -> machine.moveDataTo("lost"));
    e.start(e.authorities(2));
  }

  /** Signs another authority's sums with this one's key. */
  private static void postWrongOpening(LiveElection e, Machine liar) throws Exception {
    Machine replica = e.replicas().getFirst();
    byte[] last = e.headPoller.log(replica).orElseThrow().getLast();
    Opening other = TallyScheme.of(e.manifest).opening(last);
    byte[] wrong =
        WrongOpenings.renamed(other, liar.number, other.closeSize(), other.closeRoot())
            .sign(e.manifest, AuthorityKeyring.read(liar.dir.resolve("secret.key")).secrets());
    e.await(
        "the wrong opening is logged",
        () -> e.headPoller.ask(replica, Request.post("/openings", wrong)).status() == 200);
    e.seen.wrongOpeners.add(liar.number);
  }

  private static TreeHead head(LiveElection e, int size) {
    List<byte[]> log = e.headPoller.log(e.replicas().getFirst()).orElseThrow();
    return new TreeHead(size, Hash.of(new HashTree(log).root(size)));
  }
}
