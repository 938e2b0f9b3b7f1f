package org.quorate.replica.closing;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.closing.ClosingOrder;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.boardclient.health.BoardClocks;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.Stance;
import org.quorate.replica.worker.PeerProtocol;
import org.quorate.replica.worker.TestBoard;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/** The election is open for a day from now. */
class DeadlineTest {
  private static final Duration LATE = Duration.ofHours(25);

  @TempDir Path folder;
  private final List<SetClock> clocks = Stream.generate(SetClock::new).limit(4).toList();

  private static final class SetClock implements InstantSource {
    volatile Duration ahead = Duration.ZERO;
    final AtomicInteger readByTicks = new AtomicInteger();

    @Override
    public Instant instant() {
      if (Thread.currentThread().getName().equals("tick")) {
        readByTicks.incrementAndGet();
      }
      return Instant.now().plus(ahead);
    }
  }

  private void start(TestBoard board) throws IOException {
    for (int replica = 1; replica <= 4; replica++) {
      board.start(replica, clocks.get(replica - 1).withZone(ZoneOffset.UTC));
    }
    board.awaitReady();
  }

  /** Waits for many ticks of each worker, each of which makes any entry that is due. */
  private void awaitTicks() {
    clocks.forEach(clock -> clock.readByTicks.set(0));
    TestBoard.eventually(
        "each worker has ticked",
        () -> clocks.stream().allMatch(clock -> clock.readByTicks.get() >= 64));
  }

  /** Returns once every entry that was due has been made and logged. */
  private void awaitDueEntries(TestBoard board) {
    awaitTicks();
    IntStream.rangeClosed(1, 4).forEach(replica -> awaitNoneUndecided(board, replica));
  }

  private static void awaitNoneUndecided(TestBoard board, int replica) {
    TestBoard.eventually(
        "replica " + replica + " offers no entry",
        () ->
            board
                .ask(replica, 1, Request.get("/metrics"))
                .text()
                .contains("quorate_ballots_undecided 0"));
  }

  private static int post(TestBoard board, int replica, String path, byte[] body) {
    return board.ask(replica, 1, Request.post(path, body)).status();
  }

  private static boolean isClosed(TestBoard board) {
    return board.ask(1, 1, Request.get("/close")).status() == 200;
  }

  private static void signClose(TestBoard board, Instant deadline, int status, int... authorities)
      throws IOException {
    TreeHead head =
        new BoardQuery(board.manifest, board.client).highestHead(TestBoard.PATIENCE).head();
    for (int j : authorities) {
      var secrets = board.election.authorityKeys(j).secrets();
      byte[] body = CloseSignature.sign(board.manifest, j, secrets, deadline, head).encode();
      TestBoard.eventually(
          "it answers " + status, () -> post(board, 1, "/close/signatures", body) == status);
    }
  }

  /** Two authorities may have no worker in common. */
  @Test
  void aWorkerShowsTheSignaturesThatItsSiblingsStillHold() throws Exception {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      Instant closes = board.manifest.definition().closes();
      Supplier<List<Integer>> shown = () -> shownTo(board, 4, 2);
      signClose(board, closes, 202, 3);
      TestBoard.eventually("it shows both", () -> shown.get().equals(List.of(3, 4)));

      byte[] later = board.election.extension(3, closes.plusSeconds(60)).encode();
      assertEquals(202, post(board, 1, SignatureList.PATH, later));
      assertEquals(List.of(4), shown.get());
      board.stop(1, 1);
      assertEquals(List.of(4), shown.get());
    }
  }

  /** Authority 3 signs the close at the second worker, and then a later time at the first. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noWorkerShowsACloseThatItsSiblingKnowsToBeTakenBack(int asked) throws Exception {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      Instant closes = board.manifest.definition().closes();
      TestBoard.eventually("it takes it", () -> shownTo(board, 3, 2).contains(3));
      TestBoard.eventually("both show it", () -> shownTo(board, 4, 1).contains(3));
      signLater(board, 1, closes.plusSeconds(60), 3);
      assertEquals(List.of(4), shownTo(board, 4, asked));

      // It withdraws, and its counter posts the close again.
      waive(board, 1, board.manifest.definition().closes().plusSeconds(60), 3);
      TestBoard.eventually("it counts again", () -> shownTo(board, 3, 2).contains(3));
      TestBoard.eventually("at both", () -> shownTo(board, 4, 1).equals(List.of(3, 4)));
    }
  }

  /** Neither authority 3 nor a sibling reaches the worker that has its close. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noWorkerShowsACloseThatAnotherReplicaKnowsToBeTakenBack(int holder) throws Exception {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      board.lost = request -> request.path().equals(PeerProtocol.CLOSES);
      TestBoard.eventually("it takes it", () -> shownTo(board, 3, holder).contains(3));
      signLater(board, 4, board.manifest.definition().closes().plusSeconds(60), 3);
      TestBoard.eventually("it drops it", () -> shownTo(board, 4, holder).equals(List.of(4)));

      // It withdraws, and its counter posts the close again.
      waive(board, 4, board.manifest.definition().closes().plusSeconds(60), 3);
      TestBoard.eventually("it counts again", () -> shownTo(board, 3, holder).contains(3));
      assertEquals(List.of(3, 4), shownTo(board, 4, holder));
    }
  }

  /** B765: replica 1 hears of no later time, and makes the entry from what it holds. */
  @Test
  void aQuorumThatKnowsOfALaterTimeAcksNoCloseWithItsAuthorsSignature() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      board.lost = request -> request.path().equals(PeerProtocol.LATER);
      Instant old = board.manifest.definition().closes();
      Instant later = old.plus(Duration.ofHours(2));
      signClose(board, old, 202, 1, 2, 3);
      IntStream.of(2, 3, 4).forEach(replica -> signLater(board, replica, later, 3));
      signClose(board, old, 202, 4);
      assertStaysOpenPastTheDeadline(board);

      signLater(board, 1, later, 3, 5, 6, 7);
      assertEquals(List.of(2L), board.cast(board.ballots(0, 1), 1, 1));
    }
  }

  /** B765: anyone can post a signature on the close again, and so can a slow link. */
  @Test
  void aCloseThatWasTakenBackStaysSoWhenItIsPostedAgain() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      byte[] entry = board.election.scheduledClose();
      var close = (Close.Scheduled) Close.decode(board.manifest, entry);
      for (int replica = 1; replica <= 4; replica++) {
        signLater(board, replica, close.deadline().plus(Duration.ofHours(2)), 3);
        for (CloseSignature one : close.signatures()) {
          assertEquals(202, post(board, replica, SignatureList.CLOSES, one.encode()));
        }
      }
      assertStaysOpenPastTheDeadline(board);

      String answer = board.ask(1, 1, Request.post("/close", entry)).text();
      assertTrue(answer.contains("taken back"), answer);
    }
  }

  @Test
  void signingAWaivedTimeAgainTakesTheCloseBackAgain() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      Instant old = board.manifest.definition().closes();
      Instant later = old.plus(Duration.ofHours(2));
      for (int replica = 1; replica <= 4; replica++) {
        waive(board, replica, later, 3);
        takeStance(board, replica, later, 3, old, false);
        waive(board, replica, later, 3);
      }
      signClose(board, old, 202, 1, 2, 3, 4);
      assertStaysOpenPastTheDeadline(board);

      IntStream.rangeClosed(1, 4).forEach(r -> takeStance(board, r, later, 3, old, true));
      TestBoard.eventually("it closes", () -> isClosed(board));
    }
  }

  /** Replica 1 makes its entry with the signature of authority 1, which lies. */
  @Test
  void anAuthorityThatTakesBackItsSignatureCannotStopEnoughOthers() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      board.lost = request -> request.path().equals(PeerProtocol.LATER);
      Instant old = board.manifest.definition().closes();
      signClose(board, old, 202, 1, 2, 3, 4);
      IntStream.of(2, 3, 4).forEach(replica -> signLater(board, replica, old.plusSeconds(1), 1));
      assertStaysOpenPastTheDeadline(board);

      board.lost = _ -> false;
      signLater(board, 1, old.plusSeconds(1), 1);
      signClose(board, old, 202, 5);
      TestBoard.eventually("it closes", () -> isClosed(board));
    }
  }

  private void assertStaysOpenPastTheDeadline(TestBoard board) throws Exception {
    clocks.forEach(clock -> clock.ahead = LATE);
    // A closed board refuses a ballot in other words, so the wait for the deadline would not end.
    Request notABallot = Request.post("/ballots", spoiled(board.ballot(0)));
    for (int replica : List.of(1, 2, 3, 4)) {
      TestBoard.eventually(
          "replica " + replica + " is past the deadline",
          () ->
              isClosed(board)
                  || board
                      .send(replica, 1, notABallot)
                      .join()
                      .text()
                      .contains("the deadline has passed"));
    }
    awaitTicks();
    assertFalse(isClosed(board), "it has closed");
  }

  /** The limit of B765. To the other three replicas, authority 3 has signed no later time. */
  @Test
  void aSignedCloseStandsIfAllWhoKnowOfTheLaterTimeAreOutOfReach() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      Instant old = board.manifest.definition().closes();
      signClose(board, old, 202, 1, 2, 3);
      signLater(board, 4, old.plus(Duration.ofHours(2)), 3);
      board.stop(4);
      signClose(board, old, 202, 4);
      clocks.forEach(clock -> clock.ahead = LATE);
      TestBoard.eventually("it closes", () -> isClosed(board));
    }
  }

  /** Whose signatures a worker of replica 1 shows to an authority that signs the close there. */
  private static List<Integer> shownTo(TestBoard board, int authority, int worker) {
    Manifest manifest = board.manifest;
    TreeHead first = new TreeHead(1, Merkle.leaf(manifest.encode()));
    var secrets = assertDoesNotThrow(() -> board.election.authorityKeys(authority).secrets());
    byte[] own =
        CloseSignature.sign(manifest, authority, secrets, manifest.definition().closes(), first)
            .encode();
    Response reply = board.ask(1, worker, Request.post(SignatureList.CLOSES, own));
    return reply.status() != 202
        ? List.of()
        : SignatureList.decodeCloses(manifest, reply.body()).stream()
            .map(CloseSignature::authority)
            .toList();
  }

  /** Even with every authority's signature to hand, as if their clocks had all been wrong too. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void clocksThatAreWrongOneAtATimeCloseNothing(int version) throws Exception {
    try (TestBoard board = new TestBoard(folder, 1, election -> election.version(version))) {
      start(board);
      Instant closes = board.manifest.definition().closes();
      if (version == 2) {
        signClose(board, closes, 202, 1, 2, 3, 4, 5, 6, 7);
      }
      BoardClocks watcher =
          new BoardClocks(
              board.manifest.definition(),
              () -> new AddressBook(board.manifest.definition()),
              board.client::send);
      AtomicInteger asked = new AtomicInteger();
      board.lost =
          request -> {
            asked.addAndGet(request.path().startsWith(BoardClocks.PATH) ? 1 : 0);
            return false;
          };
      for (SetClock clock : clocks) {
        clock.ahead = LATE;
        asked.set(0);
        TestBoard.eventually(
            "the fast replica has polled the other three, eight times",
            () -> {
              watcher.poll(closes);
              return asked.get() >= 6 * 4;
            });
        clock.ahead = Duration.ZERO;
      }
      assertEquals(List.of(1L), board.cast(board.ballots(0, 1), 1, 1));
      assertFalse(isClosed(board));
      assertFalse(watcher.hasPassed(closes));

      clocks.subList(0, 3).forEach(clock -> clock.ahead = LATE);
      TestBoard.eventually("it closes", () -> isClosed(board));
    }
  }

  @Test
  void anExtensionAfterTheOldDeadlineReopensVotingAndOutdatesTheOldClose() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      BoardQuery query = new BoardQuery(board.manifest, board.client);
      Instant old = board.manifest.definition().closes();
      Instant later = old.plus(Duration.ofHours(2));
      clocks.forEach(clock -> clock.ahead = LATE);
      signClose(board, old, 202, 5, 6, 7);
      Request notABallot = Request.post("/ballots", spoiled(board.ballot(0)));
      TestBoard.eventually(
          "it takes no ballot past the deadline",
          () -> board.send(1, 1, notABallot).join().text().contains("the deadline has passed"));

      for (int j : List.of(1, 1, 2, 3, 4)) {
        awaitDueEntries(board);
        assertFalse(query.provenDeadline(TestBoard.PATIENCE).isPresent());
        assertEquals(
            202,
            post(board, 1, "/extension/signatures", board.election.extension(j, later).encode()));
      }
      assertEquals(List.of(2L), board.cast(board.ballots(0, 1), 1, 1));
      assertEquals(later, query.readExtension(board.ask(1, 1, Request.get("/extension"))));
      signClose(board, old, 409, 4);
      assertEquals(409, post(board, 1, "/close", board.election.scheduledClose()));
      assertEquals(422, post(board, 1, "/close", new Close.Version1(null).encode(board.manifest)));
      assertEquals(
          422,
          post(
              board,
              1,
              "/extension/signatures",
              spoiled(board.election.extension(5, later).encode())));

      signClose(board, later, 202, 2, 4, 6, 7);
      awaitDueEntries(board);
      assertEquals(List.of(3L), board.cast(board.ballots(1, 2), 1, 1));
      assertFalse(isClosed(board));
      clocks.forEach(clock -> clock.ahead = LATE.plusHours(2));
      TestBoard.eventually("it closes", () -> isClosed(board));
      Close close = query.readClose(board.ask(1, 1, Request.get("/close"))).entry();
      assertEquals(later, ((Close.Scheduled) close).deadline());
    }
  }

  /** Clock polls are lost here, as they are while workers that have just started are not ready. */
  @Test
  void aBoardThatRestartsPastTheGraceTakesNoBallotBeforeItsFirstClockPoll() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      board.cast(board.ballots(0, 1), 1, 1);
      IntStream.rangeClosed(1, 4).forEach(board::stop);
      clocks.forEach(clock -> clock.ahead = LATE);
      board.lost = request -> request.path().startsWith(BoardClocks.PATH);
      start(board);
      Response late = board.send(1, 1, Request.post("/ballots", board.ballot(1))).join();
      assertEquals(503, late.status());
      assertTrue(late.text().contains("deadline"), late.text());
    }
  }

  @Test
  void aWorkerWhoseClockAloneIsPastTheGraceStillTakesBallots() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      clocks.getFirst().ahead = LATE;
      start(board);
      board.stop(4);
      assertEquals(List.of(1L), board.cast(board.ballots(0, 1), 1, 1));
    }
  }

  @Test
  void aBareQuorumClosesThoughOneOfItCannotCallItsOwnAddresses() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      board.noLoopBack.add(1);
      board.stop(4);
      // By then no answer from before the stop counts.
      Thread.sleep(4000);
      assertEquals(200, board.ask(1, 1, Request.get("/health")).status());
      signClose(board, board.manifest.definition().closes(), 202, 1, 2, 3, 4);
      clocks.forEach(clock -> clock.ahead = LATE);
      TestBoard.eventually("it closes", () -> isClosed(board));
    }
  }

  private static void signLater(TestBoard board, int replica, Instant later, int... authorities) {
    for (int j : authorities) {
      byte[] signature = board.election.extension(j, later).encode();
      assertEquals(202, post(board, replica, "/extension/signatures", signature));
    }
  }

  /** As a counter does it, after the signature that it waives. */
  private static void waive(TestBoard board, int replica, Instant later, int authority) {
    signLater(board, replica, later, authority);
    takeStance(board, replica, later, authority, Instant.EPOCH, true);
  }

  private static void takeStance(
      TestBoard board,
      int replica,
      Instant later,
      int authority,
      Instant signedAt,
      boolean waives) {
    var secrets = board.election.authorityKeys(authority).secrets();
    Stance stance = Stance.sign(board.manifest, authority, secrets, later, signedAt, waives);
    assertEquals(202, post(board, replica, SignatureList.STANCES, stance.encode()));
  }

  private static void awaitTheDeadline(TestBoard board, int replica) throws IOException {
    Request notABallot = Request.post("/ballots", spoiled(board.ballot(0)));
    TestBoard.eventually(
        "it takes no ballot past the deadline",
        () -> board.send(replica, 1, notABallot).join().text().contains("the deadline has passed"));
  }

  @Test
  void aSignatureOnALaterTimeTakesBackOneOnTheCloseButOnlyOnce() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      Instant old = board.manifest.definition().closes();
      Instant later = old.plus(Duration.ofHours(2));
      signClose(board, old, 202, 5, 6, 7);
      signLater(board, 1, later, 5);
      signClose(board, old, 202, 4);
      clocks.forEach(clock -> clock.ahead = LATE);
      for (int replica = 1; replica <= 4; replica++) {
        awaitTheDeadline(board, replica);
      }
      awaitDueEntries(board);
      assertFalse(isClosed(board));

      // It withdraws, and its counter posts both signatures again. Another's close comes last.
      signLater(board, 1, later, 4);
      IntStream.rangeClosed(1, 4).forEach(replica -> waive(board, replica, later, 5));
      signClose(board, old, 202, 5);
      signLater(board, 1, later, 5);
      signClose(board, old, 202, 3);
      TestBoard.eventually("it closes", () -> isClosed(board));
    }
  }

  /** The extension's batches are lost at first, so that the close could overtake it. */
  @Test
  void workersThatHoldAWholeExtensionAckNoCloseWhateverItsSignersAdd() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      Instant later = board.manifest.definition().closes().plus(Duration.ofHours(2));
      List<ExtensionSignature> parts =
          IntStream.of(1, 5, 6, 7).mapToObj(j -> board.election.extension(j, later)).toList();
      byte[] whole = Extension.of(board.manifest, parts).encode();
      String pattern = HexFormat.of().formatHex(whole);
      board.lost = request -> HexFormat.of().formatHex(request.body()).contains(pattern);
      for (int replica = 1; replica <= 2; replica++) {
        for (int i = 1; i <= 8; i++) {
          signLater(board, replica, later.plusSeconds(i), 5);
          signLater(board, replica, later.plusSeconds(10 + i), 6, 7);
        }
        assertEquals(202, post(board, replica, "/extension", whole));
        signLater(board, replica, later.plusSeconds(20), 5, 6, 7);
      }
      clocks.forEach(clock -> clock.ahead = LATE);
      for (int replica = 1; replica <= 4; replica++) {
        awaitTheDeadline(board, replica);
      }
      Request close = Request.post("/close", board.election.scheduledClose());
      assertTrue(board.ask(1, 1, close).text().contains("signed a later deadline"));
      // It is answered once it is logged, or has been held for as long as any post is.
      assertEquals(503, board.send(3, 1, close).join().status());
      assertFalse(isClosed(board));

      board.lost = _ -> false;
      assertEquals(List.of(2L), board.cast(board.ballots(0, 1), 1, 1));
    }
  }

  /** Two clocks are an hour slow, and so reach the order's time when it is long past. */
  @Test
  void anOrderThatTooFewTookIsNotSaidToBeRefusedAndLapses() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      clocks.subList(0, 2).forEach(clock -> clock.ahead = Duration.ofHours(-1));
      ClosingOrder order =
          new ClosingOrder(board.manifest, board.election.officerKeys().signing(), board.client);
      String said =
          assertThrows(IOException.class, () -> order.post(Duration.ofSeconds(8))).getMessage();
      assertTrue(said.contains("may still take effect"), said);

      clocks.subList(2, 4).forEach(clock -> clock.ahead = Duration.ofMinutes(11));
      for (int replica : List.of(3, 4)) {
        awaitNoneUndecided(board, replica);
      }
      clocks.subList(0, 2).forEach(clock -> clock.ahead = Duration.ZERO);
      assertEquals(List.of(1L), board.cast(board.ballots(0, 1), 1, 3));
      assertFalse(isClosed(board));
    }
  }

  /** Peers ack no ballot past the grace, so one that was on its way then stays so. */
  @Test
  void ballotsThatGoUnorderedDoNotKeepTheOfficersOrderOut() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      List<byte[]> ballots = board.ballots(0, 4);
      board.lost =
          request ->
              List.of(PeerProtocol.VERIFY, PeerProtocol.STORE).contains(request.path())
                  && request.body().length >= ballots.getFirst().length;
      for (int r = 1; r <= 4; r++) {
        int replica = r;
        TestBoard.eventually(
            "its ballot is stuck",
            () -> {
              var _ = board.send(replica, 1, Request.post("/ballots", ballots.get(replica - 1)));
              Response health = board.send(replica, 1, Request.get("/health")).join();
              return health.text().contains("unordered");
            });
      }
      var officer = board.election.officerKeys().signing();
      assertEquals(
          1, new ClosingOrder(board.manifest, officer, board.client).post(TestBoard.PATIENCE));
    }
  }

  /** To the command, which gets a replica's very answer, that is no refusal. */
  @Test
  void anOrderForAHeadThatReplicasHaveYetToReachIsNotSaidToBeRefused() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      byte[] ahead = board.election.officersClose(new TreeHead(2, Merkle.leaf(new byte[1])));
      AtomicInteger posts = new AtomicInteger();
      Network behindAtFirst =
          new ForwardingNetwork(board.client) {
            @Override
            public CompletableFuture<Response> send(Endpoint to, Request request, Duration limit) {
              boolean early = request.body().length > 0 && posts.incrementAndGet() <= 4;
              return super.send(to, early ? request.withBody(ahead) : request, limit);
            }
          };
      assertTrue(board.ask(1, 1, Request.post("/close", ahead)).text().contains("is shorter than"));
      var officer = board.election.officerKeys().signing();
      assertEquals(
          1, new ClosingOrder(board.manifest, officer, behindAtFirst).post(TestBoard.PATIENCE));
    }
  }

  private static byte[] spoiled(byte[] signed) {
    signed[signed.length - 20] ^= 1;
    return signed;
  }
}
