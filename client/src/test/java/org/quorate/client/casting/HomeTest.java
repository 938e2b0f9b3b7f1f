package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.quorate.client.casting.FakeCluster.Call;
import org.quorate.net.Response;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.Slot;

/** A member at home: what she sends at which moment, and what she does when her sealer fails. */
class HomeTest extends HomeFixture {
  @Test
  void sheUsesOneServerAndTwoRoundTripsFollowCast() {
    Visit visit = arrive(0);
    await("/members/");
    assertEquals(List.of("/ready", "/ahead/open", "/members/0"), paths());
    visit.review(TestElection.answers());
    await("/commit");
    assertEquals("/ahead/commit", paths().getLast());

    assertEquals(7, slots(receipt(visit), Slot.Kind.FRESH).size());
    assertEquals(List.of("/respond", "/ballots"), paths().subList(4, paths().size()));
    assertEquals(1, hers().map(Call::node).distinct().count());
    assertTrue(hers().allMatch(Call::toAuthority));
  }

  @Test
  void answersChangedAfterTheCommitGetANewSessionAndTheOldOneNoResponse() {
    Visit visit = arrive(0);
    visit.review(new boolean[] {false, false, false});
    byte[] first = decode(await("/commit")).session();
    byte[] ballot = receipt(visit);

    assertArrayEquals(TestElection.answers(), read(ballot));
    List<Call> responses = hers().filter(call -> call.is("/respond")).toList();
    assertEquals(1, responses.size());
    assertFalse(Arrays.equals(first, decode(responses.getFirst()).session()));
    assertEquals(1, hers().map(Call::node).distinct().count());
  }

  @Test
  void nothingIsRespondedOrPostedUnlessSheCasts() {
    Visit visit = arrive(0);
    visit.review(TestElection.answers());
    await("/commit");
    visit.leave();
    assertTrue(hers().noneMatch(call -> call.is("/respond") || call.is("/ballots")));
  }

  @Test
  void herEarlierBallotEndsTheVisitButOnlyWithItsProof() {
    cluster.conduct =
        (call, honest) -> (call.is("/members/") ? Response.ok(new byte[9]) : honest.get()).now();
    Visit lied = arrive(0);
    await("/members/");
    receipt(lied);

    cluster.conduct = FakeCluster.HONEST;
    var refused = assertInstanceOf(Prepared.Refused.class, arrive(0).prepared().join());
    assertInstanceOf(Verdict.AlreadyVoted.class, refused.verdict());
  }

  @Test
  void sheGetsPastThreeSilentSealersWithoutWaitingForATimeOut() {
    Set<Integer> silent = ConcurrentHashMap.newKeySet();
    cluster.reports = _ -> silent.stream().sorted().toList();
    cluster.conduct =
        (call, honest) -> {
          if (call.is("/ready") && silent.size() < 3) {
            silent.add(call.node());
          }
          return call.toAuthority() && silent.contains(call.node())
              ? cluster.silentForGood()
              : honest.get().now();
        };
    var vote = client.atHome(cluster).vote(election.credentials.get(0), TestElection.answers(), 1);
    byte[] ballot = assertInstanceOf(Verdict.Receipt.class, vote.join()).ballot();
    assertEquals(silent, slots(ballot, Slot.Kind.STANDBY));
  }

  @Test
  void aSealerThatStallsAfterHerReviewIsReplacedAtCastWithItsPass() {
    Visit visit = arrive(0);
    visit.review(TestElection.answers());
    int first = await("/commit").node();
    cluster.conduct =
        (call, honest) ->
            call.is("/respond") && call.node() == first
                ? cluster.silentForGood()
                : honest.get().now();
    receipt(visit);

    Call open = hers().filter(call -> call.is("/open")).toList().getLast();
    assertNotEquals(first, open.node());
    assertArrayEquals(
        cluster.pass(open.node(), 0), OpenRequest.of(parameters, decode(open)).pass());
    assertEquals(1, cluster.distinctBallots());
  }

  @Test
  void authoritiesThatReturnWhileSheReviewsGiveFreshSlots() throws InterruptedException {
    away(Set.of(2, 4, 6));
    Visit visit = arrive(0);
    visit.review(TestElection.answers());
    await("/members/");
    Thread.sleep(Duration.ofNanos(2 * SessionTiming.SILENCE_STANDS));
    assertTrue(hers().noneMatch(call -> call.is("/commit")), "a commit would fix the slots");

    away(Set.of(4));
    assertEquals(Set.of(4), slots(receipt(visit), Slot.Kind.STANDBY));
  }

  @Test
  void anAuthoritysOtherServerComesBeforeStandby() {
    for (var failure : List.of(FakeCluster.dead(), cluster.silentForGood())) {
      cluster.conduct =
          (call, honest) ->
              call.to().address().equals("a7:1") ? failure.copy() : honest.get().now();
      byte[] ballot = prepare(0);
      assertEquals(7, slots(ballot, Slot.Kind.FRESH).size());
    }
  }

  @Test
  void aQueuedMemberWaitsHerTurnOnHerOneConnection() {
    CompletableFuture<Observer.Delay> told = new CompletableFuture<>();
    cluster.conduct =
        (call, honest) ->
            (call.is("/ready") && paths().size() <= 3
                    ? Response.queued(Duration.ofMillis(200))
                    : honest.get())
                .now();
    Visit visit = home.arrive(election.credentials.get(0), told::complete);
    await("/members/");
    assertEquals(Observer.Delay.AUTHORITIES_BUSY, told.getNow(null));
    assertEquals(1, hers().map(Call::node).distinct().count());
    receipt(visit);
  }

  @Test
  void aSealerThatQueuesAWaitingMemberIsHedgedBeforeItsTurnsRunOut() {
    cluster.conduct =
        (call, honest) -> {
          boolean liar =
              call.toAuthority() && call.node() == hers().findFirst().orElse(call).node();
          // It lets her in after one turn, so as to overtake her hedge, and then queues her open.
          boolean queues = call.is("/open") || (call.is("/ready") && paths().size() == 1);
          return (liar && queues ? Response.queued(Duration.ofSeconds(3)) : honest.get()).now();
        };
    assertInstanceOf(
        Verdict.Receipt.class,
        home.vote(election.credentials.get(0), TestElection.answers(), 1).join());
    int first = hers().findFirst().orElseThrow().node();
    assertTrue(hers().filter(call -> call.is("/open") && call.node() == first).count() < 4);
  }

  @Test
  void aSealerThatQueuesHerForEverHoldsHerForFourTurns() {
    cluster.conduct =
        (call, honest) ->
            (call.is("/ready") && call.node() == hers().findFirst().orElse(call).node()
                    ? Response.queued(Duration.ZERO)
                    : honest.get())
                .now();
    receipt(home.arrive(election.credentials.get(0), Observer.NONE));
    int first = hers().findFirst().orElseThrow().node();
    assertEquals(5, hers().filter(call -> call.is("/ready") && call.node() == first).count());
    assertEquals(
        Duration.ofMillis(5200).toNanos(), Refusals.turn(Response.queued(Duration.ofDays(1))));
  }

  @Test
  void inVersionOneSheLooksHerselfUpAgainBeforePostingStandbySlots() {
    TestElection old = new TestElection(1);
    FakeCluster nodes = new FakeCluster(old);
    nodes.conduct =
        (call, honest) ->
            call.toAuthority() && call.node() <= 3 ? FakeCluster.dead() : honest.get().now();
    try (VotingClient devices = new VotingClient(old.manifest, nodes, 1)) {
      Visit laptop = devices.atHome(nodes).arrive(old.credentials.get(0), Observer.NONE);
      var made = laptop.seal(new boolean[] {false, true, false}).join();
      byte[] second = assertInstanceOf(Prepared.Ballot.class, made).bytes();
      var phone = devices.atHome(nodes).vote(old.credentials.get(0), TestElection.answers(), 1);
      byte[] first = assertInstanceOf(Verdict.Receipt.class, phone.join()).ballot();

      assertInstanceOf(Verdict.AlreadyVoted.class, devices.post(0, second, 1).join());
      assertEquals(1, nodes.distinctBallots(), "the second ballot never left her device");
      assertInstanceOf(Verdict.Receipt.class, devices.post(0, first, 1).join());
    }
  }
}
