package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.client.reading.BallotPoster;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Receipt;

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
    FakeBoard elsewhere = new FakeBoard(election);
    elsewhere.handle(Request.post("/ballots", ballot));
    AtomicInteger asked = new AtomicInteger();
    cluster.conduct =
        (call, honest) -> {
          if (!call.is("/ballots") || asked.incrementAndGet() > 2) {
            return honest.get().now();
          }
          byte[] others = cluster.board.proven(other, 5).encode();
          return switch (fault) {
            case DEAD -> FakeCluster.dead();
            case CENSORS -> FakeCluster.silent();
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
        (_, honest) ->
            asked.incrementAndGet() > 2
                ? honest.get().now()
                : switch (fault) {
                  case DEAD -> FakeCluster.dead();
                  case CENSORS -> FakeCluster.silent();
                  case SAYS_INVALID -> Response.text(422, "no").now();
                  default -> others.now();
                };
    Response reply = new BallotPoster(election.manifest, cluster).post(0, ballot).join();
    assertEquals(2, Receipt.verify(reply.body(), ballot, election.manifest.policy()).index());
  }

  @Test
  void aServerDoesNotWaitForTwoSilentReplicasWhenTheThirdIsBusy() {
    byte[] ballot = prepare(0);
    AtomicInteger asked = new AtomicInteger();
    cluster.conduct =
        (_, honest) ->
            switch (asked.incrementAndGet()) {
              case 1, 2 -> FakeCluster.silent();
              case 3 -> Response.busy(Duration.ZERO).now();
              default -> honest.get().now();
            };
    assertEquals(200, new BallotPoster(election.manifest, cluster).post(0, ballot).join().status());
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
                : honest.get().now();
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
  void lostRepliesAndAnOutageNeverMakeASecondBallot() throws InterruptedException {
    CountDownLatch lost = new CountDownLatch(6);
    cluster.conduct =
        (call, honest) -> {
          Response reply = honest.get();
          if (!call.is("/ballots") || lost.getCount() == 0) {
            return reply.now();
          }
          lost.countDown();
          return FakeCluster.dead();
        };
    CompletableFuture<Verdict> vote = vote(0);
    lost.await();
    byte[] ballot = assertInstanceOf(Verdict.Receipt.class, vote.join()).ballot();
    assertInstanceOf(Verdict.Receipt.class, client.postLosingFirstReply(0, ballot, 4).join());
    assertEquals(1, cluster.distinctBallots());
  }

  @Test
  void nothingIsPostedUnlessItWasSaved() {
    SaveHook fullDisk = _ -> CompletableFuture.failedFuture(new IOException("disk full"));
    var vote = client.vote(election.credentials.get(0), TestElection.answers(), 1, fullDisk);
    assertThrows(CompletionException.class, vote::join);
    assertEquals(0, cluster.distinctBallots());
  }

  @Test
  void aStuckBoardGetsThreeCopiesAndNoMore() throws InterruptedException {
    byte[] ballot = prepare(0);
    CountDownLatch three = new CountDownLatch(3);
    cluster.conduct =
        (_, _) -> {
          three.countDown();
          return FakeCluster.silent();
        };
    CompletableFuture<Verdict> post = client.post(0, ballot, 5);
    three.await();
    Thread.sleep(Duration.ofMillis(1600));
    assertEquals(3, replicasPostedTo().size());
    assertTrue(replicasPostedTo().contains(5));
    assertFalse(post.isDone());
    client.close();
    assertTrue(post.isCancelled());
  }

  @Test
  void aBacklogIsHeldBackDuringAnOutageAndThenServed() throws InterruptedException {
    byte[] ballot = prepare(0);
    Response receipt = cluster.board.handle(Request.post("/ballots", ballot));
    cluster.conduct = (_, _) -> FakeCluster.dead();
    long began = System.nanoTime();
    var posts = IntStream.range(0, 1500).mapToObj(_ -> client.post(0, ballot, 1)).toList();
    while (client.counters().get("retries_held") < 3000) {
      Thread.sleep(10);
    }
    long requests = client.counters().get("board_requests");
    long trickled = 1 + (System.nanoTime() - began) / RetryBudget.TRICKLE_NANOS;
    assertTrue(requests <= 1500 + RetryBudget.MOST + trickled, requests + " requests");
    cluster.conduct = (call, honest) -> (call.is("/ballots") ? receipt : honest.get()).now();
    posts.forEach(post -> assertInstanceOf(Verdict.Receipt.class, post.join()));
  }

  @Test
  void aCrowdedReplicaYieldsToOthers() {
    cluster.conduct =
        (call, honest) ->
            call.is("/ballots") && call.node() == 1 ? FakeCluster.silent() : honest.get().now();
    IntStream.range(0, 30).mapToObj(this::vote).toList().forEach(CompletableFuture::join);
    assertEquals(30, cluster.board.ballots());
    assertTrue(client.counters().get("spilled_posts") > 0);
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
    FakeBoard other = new FakeBoard(election);
    cluster.conduct =
        (call, honest) -> (call.toAuthority() ? honest.get() : other.handle(call.request())).now();
    return other;
  }

  private void assertEvidence() {
    byte[] file = client.forks().getFirst().encode();
    ForkEvidence evidence = ForkEvidence.verify(file, election.manifest.policy());
    assertEquals(Set.of(1, 2, 3, 4, 5), evidence.doubleSigners());
  }

  private Set<Integer> replicasPostedTo() {
    Set<Integer> replicas = ConcurrentHashMap.newKeySet();
    cluster.calls.stream().filter(c -> c.is("/ballots")).forEach(c -> replicas.add(c.node()));
    return replicas;
  }
}
