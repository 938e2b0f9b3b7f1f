package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.boardclient.posting.BallotPoster;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Receipt;
import org.quorate.voter.visit.Verdict;

/** The member against faulty replicas. There are seven, so f is 2. */
class PostingTest extends ClientFixture {

  enum Fault {
    DEAD,
    CENSORS,
    BUSY_FOR_A_DAY,
    SAYS_INVALID,
    SAYS_CLOSED_WITHOUT_PROOF,
    SAYS_CLOSED_SHOWING_A_BALLOT,
    SHOWS_ANOTHER_MEMBERS_BALLOT,
    GIVES_ANOTHER_BALLOTS_RECEIPT,
    GIVES_A_RECEIPT_SHORT_OF_A_QUORUM
  }

  @ParameterizedTest
  @EnumSource
  void castsDespiteTheFirstTwoReplicasAskedRefusing(Fault fault) {
    int other = (int) cast(1).position();
    byte[] ballot = prepare(0);
    FakeBoard elsewhere = new FakeBoard(parties);
    elsewhere.handle(Request.post("/ballots", ballot));
    AtomicInteger asked = new AtomicInteger();
    cluster.conduct =
        (call, honest) -> {
          if (!call.is("/ballots") || asked.incrementAndGet() > 2) {
            return honest.get();
          }
          byte[] others = cluster.board.proven(other, 5).encode();
          return switch (fault) {
            case DEAD -> Cluster.dead();
            case CENSORS -> Cluster.silent();
            case BUSY_FOR_A_DAY -> Response.busy(Duration.ofDays(1)).now();
            case SAYS_INVALID -> Response.text(422, "no").now();
            case SAYS_CLOSED_WITHOUT_PROOF -> Response.text(410, "closed").now();
            case SAYS_CLOSED_SHOWING_A_BALLOT -> Response.bytes(410, others).now();
            case SHOWS_ANOTHER_MEMBERS_BALLOT -> Response.bytes(409, others).now();
            case GIVES_ANOTHER_BALLOTS_RECEIPT ->
                Response.ok(cluster.board.proven(other, 5).proof()).now();
            case GIVES_A_RECEIPT_SHORT_OF_A_QUORUM ->
                Response.ok(elsewhere.proven(1, 4).proof()).now();
          };
        };
    Verdict verdict = client.post(0, ballot, 3).join();
    assertEquals(2, assertInstanceOf(Verdict.Receipt.class, verdict).position());
    assertEquals(2, cluster.board.ballots());
  }

  @ParameterizedTest
  @EnumSource(names = {"DEAD", "CENSORS", "SAYS_INVALID", "GIVES_ANOTHER_BALLOTS_RECEIPT"})
  void aServerThatPostsForHerGetsPastTwoSuchReplicas(Fault fault) {
    Response others = Response.ok(cast(1).proof());
    byte[] ballot = prepare(0);
    AtomicInteger asked = new AtomicInteger();
    cluster.conduct =
        (call, honest) ->
            !call.is("/ballots") || asked.incrementAndGet() > 2
                ? honest.get()
                : switch (fault) {
                  case DEAD -> Cluster.dead();
                  case CENSORS -> Cluster.silent();
                  case SAYS_INVALID -> Response.text(422, "no").now();
                  default -> others.now();
                };
    Response reply = new BallotPoster(parties.manifest, cluster.from(0)).post(0, ballot).join();
    assertEquals(2, Receipt.verify(reply.body(), ballot, parties.manifest.policy()).index());
  }

  @Test
  void aServerDoesNotWaitForTwoSilentReplicasWhenTheThirdIsBusy() {
    byte[] ballot = prepare(0);
    AtomicInteger asked = new AtomicInteger();
    cluster.conduct =
        (call, honest) ->
            switch (call.is("/ballots") ? asked.incrementAndGet() : 0) {
              case 1, 2 -> Cluster.silent();
              case 3 -> Response.busy(Duration.ZERO).now();
              default -> honest.get();
            };
    assertEquals(
        200, new BallotPoster(parties.manifest, cluster.from(0)).post(0, ballot).join().status());
  }

  @Test
  void twoReplicasPastTheCloseCannotHideHerBallot() {
    byte[] ballot = cast(0).ballot();
    cluster.board.close();
    AtomicInteger asked = new AtomicInteger();
    cluster.conduct =
        (call, honest) ->
            call.is("/ballots") && asked.incrementAndGet() <= 2
                ? Response.bytes(410, cluster.board.proven(2, 5).encode()).now()
                : honest.get();
    assertInstanceOf(Verdict.Receipt.class, client.post(0, ballot, 1).join());
  }

  @Test
  void closedAndInvalidEachTakeThreeDifferentReplicas() {
    byte[] late = prepare(0);
    byte[] spoiled = late.clone();
    spoiled[spoiled.length - 20] ^= 1;
    assertInstanceOf(Verdict.Invalid.class, client.post(0, spoiled, 1).join());
    assertTrue(replicasPostedTo().size() >= 3);
    cluster.calls.clear();
    cluster.board.close();
    assertEquals(new Verdict.Closed(1), client.post(0, late, 1).join());
    assertTrue(replicasPostedTo().size() >= 3);
  }

  @Test
  void aSecondBallotIsRefusedWithTheFirst() {
    assertEquals(Optional.empty(), client.lookUp(0, 1).join());
    Verdict.Receipt first = cast(0);
    for (Verdict again : List.of(vote(0).join(), client.lookUp(0, 2).join().orElseThrow())) {
      assertArrayEquals(
          first.ballot(), assertInstanceOf(Verdict.AlreadyVoted.class, again).ballot());
    }
  }

  @Test
  void lostRepliesNeverMakeASecondBallot() {
    AtomicInteger lost = new AtomicInteger();
    cluster.conduct =
        (call, honest) ->
            call.is("/ballots") && call.from() == 0 && lost.incrementAndGet() <= 4
                ? honest.get().thenCompose(_ -> Cluster.dead())
                : honest.get();
    byte[] ballot = cast(0).ballot();
    assertInstanceOf(Verdict.Receipt.class, client.post(0, ballot, 4).join());
    assertEquals(1, cluster.distinctBallots());
  }

  @Test
  void aStuckBoardHoldsTwoCopiesAtMostAndNoneOnceSheHasGone() {
    byte[] ballot = prepare(0);
    AtomicInteger open = new AtomicInteger();
    AtomicInteger most = new AtomicInteger();
    AtomicInteger anywhere = new AtomicInteger();
    Network counting =
        new ForwardingNetwork(cluster.from(0)) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration limit) {
            if (request.path().equals("/ballots")) {
              anywhere.incrementAndGet();
              request.hold().onLeave(anywhere::decrementAndGet);
            }
            if (request.path().equals("/ballots") && !to.address().startsWith("a")) {
              most.accumulateAndGet(open.incrementAndGet(), Math::max);
              request.hold().onLeave(open::decrementAndGet);
            }
            return super.send(to, request, limit);
          }
        };
    cluster.conduct = (_, _) -> Cluster.silent();
    CompletableFuture<Verdict> post = client.over(counting).post(0, ballot, 5);
    eventually(
        "four replicas",
        () ->
            hers().filter(call -> !call.toAuthority()).map(Cluster.Call::node).distinct().count()
                >= 4);
    assertEquals(5, hers("/ballots").getFirst().node());
    assertEquals(2, most.get());
    client.close();
    assertInstanceOf(
        CancellationException.class,
        assertThrows(CompletionException.class, post::join).getCause());
    eventually("her leaving", () -> anywhere.get() == 0);
  }

  @Test
  void aSilentReplicaYieldsToOthers() {
    AtomicInteger firstAsked = new AtomicInteger();
    cluster.conduct =
        (call, honest) ->
            call.is("/ballots")
                    && !call.toAuthority()
                    && call.node()
                        == firstAsked.updateAndGet(first -> first == 0 ? call.node() : first)
                ? Cluster.silent()
                : honest.get();
    IntStream.range(0, 30).mapToObj(this::vote).toList().forEach(CompletableFuture::join);
    assertEquals(30, cluster.board.ballots());
  }

  @Test
  void receiptsFromTwoHistoriesOfOneSizeAreEvidence() {
    cast(0);
    assertEquals(List.of(), client.forks());
    switchHistory();
    cast(1);
    assertEvidence();
  }

  @Test
  void receiptsFromTwoHistoriesOfDifferentSizesAreEvidence() throws IOException {
    cast(0);
    client.compareHeads();
    FakeBoard other = switchHistory();
    other.handle(Request.post("/ballots", prepare(2)));
    cast(1);
    client.compareHeads();
    assertEvidence();
  }

  private FakeBoard switchHistory() {
    FakeBoard other = new FakeBoard(parties);
    cluster.conduct =
        (call, honest) -> call.toAuthority() ? honest.get() : other.handle(call.request()).now();
    return other;
  }

  private void assertEvidence() {
    byte[] file = client.forks().getFirst().encode();
    ForkEvidence evidence = ForkEvidence.verify(file, parties.manifest.policy());
    assertEquals(Set.of(1, 2, 3, 4, 5), evidence.doubleSigners());
  }

  private Set<Integer> replicasPostedTo() {
    Set<Integer> replicas = ConcurrentHashMap.newKeySet();
    cluster.calls.stream().filter(c -> c.is("/ballots")).forEach(c -> replicas.add(c.node()));
    return replicas;
  }
}
