package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.sequencer.Envelope;

/** B1430. A board whose messages are slow to arrive does not multiply them. */
@Timeout(300)
class SlowLinksTest {
  private record Upload(byte[] body, CompletableFuture<Response> answer) {}

  @TempDir Path folder;

  private final List<Upload> held = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> arrive = new CompletableFuture<>();

  private static boolean hasBatch(Request request) {
    return Set.of(PeerProtocol.VERIFY, PeerProtocol.STORE).contains(request.path());
  }

  /** Starts the board. Those requests stay on their way until {@link #arrive} completes. */
  private void start(TestBoard board, Predicate<Request> slow) throws IOException {
    board.wrapper =
        wire ->
            new ForwardingNetwork(wire) {
              @Override
              public CompletableFuture<Response> send(Endpoint to, Request request, Duration time) {
                if (!slow.test(request)) {
                  return super.send(to, request, time);
                }
                var answer = arrive.thenCompose(_ -> super.send(to, request, time));
                held.add(new Upload(request.body(), answer));
                return answer;
              }

              @Override
              public void tell(Endpoint to, Request request) {
                if (slow.test(request)) {
                  var _ = send(to, request, TestBoard.PATIENCE);
                } else {
                  super.tell(to, request);
                }
              }
            };
    board.startAll();
  }

  private static void awaitStuck(TestBoard board) {
    TestBoard.eventually(
        "replica 1 says that it is stuck",
        () -> board.send(1, 1, Request.get("/health")).join().text().contains("unordered"));
  }

  @Test
  void aSequencerDoesNotPileRepeatsOnALinkThatHasNotDeliveredTheFirst() throws IOException {
    AtomicBoolean slow = new AtomicBoolean();
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board, request -> slow.get() && request.path().startsWith(PeerProtocol.CONSENSUS));
      List<byte[]> ballots = board.ballots(0, 2);
      assertEquals(List.of(1L), board.cast(ballots.subList(0, 1), 1, 1));
      slow.set(true);
      var post = board.insist(1, 1, Request.post("/ballots", ballots.getLast()));
      awaitStuck(board);
      int copies =
          held.stream().mapToInt(one -> Envelope.decode(one.body()).certificates().size()).sum();
      assertTrue(copies <= 2 * 3, copies + " copies of one certificate are on their way");

      slow.set(false);
      arrive.complete(true);
      assertEquals(2, board.position(post.join(), ballots.getLast()));
    }
  }

  @Test
  void aBurstIsGivenBackUnsentAndGetsItsReceiptsLater() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1, election -> election.questions(200))) {
      start(board, SlowLinksTest::hasBatch);
      List<byte[]> ballots = board.ballots(0, 48, new boolean[200]);
      int most = (1 << 20) + 4 * ballots.getFirst().length;
      assertTrue(3 * 40 * ballots.getFirst().length > most, "the burst is too small");
      var posts =
          ballots.stream().map(one -> board.insist(1, 1, Request.post("/ballots", one))).toList();
      awaitStuck(board);
      int sent = held.stream().mapToInt(one -> one.body().length).sum();
      assertTrue(sent < most, sent + " bytes are on their way");

      arrive.complete(true);
      for (int i = 0; i < ballots.size(); i++) {
        assertTrue(board.position(posts.get(i).join(), ballots.get(i)) <= ballots.size());
      }
    }
  }

  @Test
  void aSecondVerifierIsNotSentTheBatchAgain() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board, request -> request.path().equals(PeerProtocol.VERIFY));
      assertEquals(List.of(1L), board.cast(board.ballots(0, 1), 1, 1));
    }
  }

  @Test
  void aBatchIsCalledBackOnceItsBallotsAreLoggedAnotherWay() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board, one -> hasBatch(one) && Batch.decode(one.body()).header().origin() == 1);
      byte[] ballot = board.ballot(0);
      var slow = board.insist(1, 1, Request.post("/ballots", ballot));
      TestBoard.eventually("its batch is on its way", () -> held.size() == 3);
      assertEquals(List.of(1L), board.cast(List.of(ballot), 1, 2));
      assertEquals(1, board.position(slow.join(), ballot));
      TestBoard.eventually(
          "it is called back", () -> held.stream().allMatch(one -> one.answer().isCancelled()));
    }
  }

  /** B1781. Two holders' answers take 12 s, and the third's never ends. */
  @Test
  void aStartWaitsForUnorderedBatchesThatComeSlowlyButNotForOneHolder() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1)) {
      board.startAll().awaitReady();
      board.stop(1);
      Batch unordered = Batch.of(4, 0, board.ballots(0, 1));
      assertEquals(200, board.spread(PeerProtocol.STORE, unordered, 2).status());
      assertEquals(200, board.spread(PeerProtocol.STORE, unordered, 3).status());
      Batch another = Batch.of(3, 0, board.ballots(1, 2));
      assertEquals(200, board.spread(PeerProtocol.STORE, another, 4).status());
      var definition = board.election.folder().definition();
      Endpoint endless = new AddressBook(definition).peerPorts(4).getFirst();
      board.wrapper =
          wire ->
              new ForwardingNetwork(wire) {
                @Override
                public CompletableFuture<Response> send(
                    Endpoint to, Request request, Duration time) {
                  if (!request.path().equals(PeerProtocol.FETCH)) {
                    return super.send(to, request, time);
                  }
                  if (to.equals(endless)) {
                    held.add(new Upload(request.body(), new CompletableFuture<>()));
                    return held.getLast().answer();
                  }
                  return delayed(super.send(to, request, time), 12);
                }
              };
      board.start(1, Clock.systemUTC());
      board.awaitReady();
      assertFalse(held.isEmpty(), "replica 4 was not asked");
      TestBoard.eventually(
          "the endless answer is given up",
          () -> held.stream().allMatch(one -> one.answer().isCancelled()));
    }
  }

  /** B1782. Every answer with batches takes 6 s. */
  @Test
  void aStartGetsTheLastBundlesBallotsThoughTheyComeSlowly() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1)) {
      board.startAll().awaitReady();
      board.stop(1);
      assertEquals(List.of(1L), board.cast(board.ballots(0, 1), 1, 2));
      board.wrapper =
          wire ->
              new ForwardingNetwork(wire) {
                @Override
                public CompletableFuture<Response> send(
                    Endpoint to, Request request, Duration time) {
                  var answer = super.send(to, request, time);
                  return Set.of(PeerProtocol.FETCH, PeerProtocol.REMAINS).contains(request.path())
                      ? delayed(answer, 6)
                      : answer;
                }
              };
      board.start(1, Clock.systemUTC());
      board.awaitReady();
    }
  }

  private static CompletableFuture<Response> delayed(
      CompletableFuture<Response> answer, int seconds) {
    return answer.thenApplyAsync(
        same -> same, CompletableFuture.delayedExecutor(seconds, TimeUnit.SECONDS));
  }
}
