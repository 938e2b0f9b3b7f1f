package org.quorate.replica.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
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

  /** B1762. */
  @Test
  void aRestartedWorkerCopiesUnorderedBatchesThatTakeLongToArrive() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.stop(1);
      Batch batch = Batch.of(4, 0, List.of(board.ballot(0)));
      assertEquals(200, board.spread(PeerProtocol.STORE, batch, 2).status());
      assertEquals(200, board.spread(PeerProtocol.STORE, batch, 3).status());
      startWithSlowFetches(board, Duration.ofSeconds(11));
    }
  }

  /** B1762. */
  @Test
  void aRestartedWorkerFetchesLoggedBatchesThatTakeLongToArrive() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.stop(1);
      assertEquals(List.of(1L), board.cast(board.ballots(0, 1), 1, 2));
      board.lost = request -> request.path().equals(PeerProtocol.REMAINS);
      startWithSlowFetches(board, Duration.ofSeconds(6));
    }
  }

  /**
   * Starts replica 1, and waits until it is healthy. A fetch that is given less than that time runs
   * out of it. Any other is answered at once.
   */
  private static void startWithSlowFetches(TestBoard board, Duration needed) throws IOException {
    board.wrapper =
        wire ->
            new ForwardingNetwork(wire) {
              @Override
              public CompletableFuture<Response> send(Endpoint to, Request request, Duration time) {
                return request.path().equals(PeerProtocol.FETCH) && time.compareTo(needed) < 0
                    ? new CompletableFuture<Response>().orTimeout(time.toMillis(), MILLISECONDS)
                    : super.send(to, request, time);
              }
            };
    board.start(1, Clock.systemUTC());
    Eventually.sees(
        "replica 1 is healthy",
        TestBoard.PATIENCE,
        () -> board.send(1, 1, Request.get("/health")).join().text(),
        health -> health.startsWith("ok"));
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
}
