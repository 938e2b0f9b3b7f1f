package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.testing.KnownBug;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.Cancel;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Handler;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.entries.Notice;

/** A whole board comes back with less than it once certified, and only a counter remembers. */
class WitnessTest {
  private static final Duration WAIT_FOR_WITNESSES = Duration.ofSeconds(3);

  private static final Handler NO_HEAD = _ -> Response.text(404, "no head").now();

  @TempDir Path folder;

  /** Authority 1's counter, which has saved the head that the board shows now. */
  private static Network counter(TestBoard board, byte[] head) {
    return counter(board, Response.ok(head).now());
  }

  private static Network counter(TestBoard board, CompletableFuture<Response> answer) {
    return counter(board, _ -> answer.copy());
  }

  private static Network counter(TestBoard board, Handler answers) {
    return authority(board, 1, answers);
  }

  private static Network authority(TestBoard board, int number, Handler answers) {
    var identity = board.election.authorityKeys(number).tls();
    Network network = HttpNetwork.node(identity, 1);
    network.listen(
        ListenOptions.open(board.manifest.definition().authority(number).counter(), identity, 4096),
        new Routes().get("/" + SavedRecord.CHECKPOINT, answers));
    return network;
  }

  private static byte[] head(TestBoard board) {
    return board.ask(1, 1, Request.get("/checkpoint")).body();
  }

  private static void stopAll(TestBoard board) {
    IntStream.rangeClosed(1, 4).forEach(board::stop);
  }

  private static void startAll(TestBoard board, Clock clock) throws IOException {
    for (int replica = 1; replica <= 4; replica++) {
      board.start(replica, clock);
    }
  }

  private static void wipeAll(TestBoard board) throws IOException {
    stopAll(board);
    for (int replica = 1; replica <= 4; replica++) {
      board.wipe(replica);
    }
  }

  /** With no stamp, a copy is what a disk snapshot is, and what a folder of 0.3.0 is. */
  private static void copyWithoutStamp(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(one -> !one.endsWith("stamp")).toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  /** For a test whose witness answers at once. A stall must not use up the replicas' wait. */
  private static void stretchTheWaitForWitnesses(TestBoard board) {
    board.wrapper =
        wire ->
            new ForwardingNetwork(wire) {
              @Override
              public Cancel after(Duration delay, Runnable task) {
                return super.after(
                    delay.equals(WAIT_FOR_WITNESSES) ? TestBoard.PATIENCE : delay, task);
              }
            };
  }

  private static void assertAllWaitToBeRestored(TestBoard board, String witness)
      throws IOException {
    assertAllWait(board, health -> health.contains(witness) && health.contains("restor"));
  }

  private static void assertAllWait(TestBoard board, Predicate<String> saysWhy) throws IOException {
    for (int r = 1; r <= 4; r++) {
      int replica = r;
      TestBoard.eventually(
          "it says why it waits",
          () -> {
            Response health = board.send(replica, 1, Request.get("/health")).join();
            assertEquals(503, health.status(), "replica " + replica + " went on");
            return saysWhy.test(health.text());
          });
    }
    assertEquals(503, board.send(1, 1, Request.post("/ballots", board.ballot(9))).join().status());
  }

  @Test
  void aBoardOnSnapshotsDoesNotGoOn() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castPastSnapshots(board);
      try (Network _ = counter(board, head(board))) {
        stretchTheWaitForWitnesses(board);
        goBackToSnapshots(board);
        assertAllWaitToBeRestored(board, "authority-1");
      }
    }
  }

  @Test
  void aRestartDoesNotMakeItForgetAWitnessThatHasGoneDown() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castPastSnapshots(board);
      goBackAndBeStoppedByACounter(board);
      stopAll(board);
      startAll(board, Clock.systemUTC());
      assertAllWaitToBeRestored(board, "authority-1");
    }
  }

  @Test
  void aWitnessIsRememberedThoughItWasHeardBeforeAQuorumWasUp() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      goBackWithOnlyReplicaOneHearingACounter(board);
      TestBoard.eventually(
          "it names the witness",
          () -> board.send(1, 1, Request.get("/health")).join().text().contains("authority-1"));
    }
  }

  @Test
  void oneReplicaThatHasHeardAWitnessStopsThoseThatStartLater() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      goBackWithOnlyReplicaOneHearingACounter(board);
      awaitAllNameTheWitness(board);
      assertAllWaitToBeRestored(board, "authority-1");
    }
  }

  @Test
  void aDamagedRecordOfAWitnessIsNotTakenForNone() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castPastSnapshots(board);
      goBackAndBeStoppedByACounter(board);
      stopAll(board);
      for (int replica = 1; replica <= 4; replica++) {
        byte[] bytes = Files.readAllBytes(witnessed(board, replica));
        bytes[bytes.length - 5] ^= 1;
        Files.write(witnessed(board, replica), bytes);
      }
      startAll(board, Clock.systemUTC());
      assertAllWait(board, health -> health.contains("waits for the log"));
    }
  }

  private static Path witnessed(TestBoard board, int replica) {
    return board.data(replica, TestBoard.SEQUENCER).resolve("sequencer/witnessed");
  }

  @Test
  void aRestoreHeedsAWitnessThatIsDownThroughTheReplicasThatHeardIt() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      RestoreSteps steps = new RestoreSteps(board, 1, folder);
      takeSnapshots(board);
      board.startAll();
      Path older = steps.mirror("older", 4);
      board.cast(board.ballots(3, 4), 1, 1);
      goBackAndBeStoppedByACounter(board);
      String why =
          assertThrows(IllegalArgumentException.class, () -> steps.restore(1, older, 0))
              .getMessage();
      assertTrue(why.contains("has been shown a log of 5 entries"), why);
    }
  }

  @Test
  void aWitnessThatComesUpAfterTheBoardIsHeardWhileNothingNewIsLogged() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castPastSnapshots(board);
      byte[] head = head(board);
      goBackToSnapshots(board);
      board.awaitReady();
      try (Network _ = counter(board, head)) {
        awaitAllNameTheWitness(board);
        assertEquals(503, board.send(1, 1, Request.get("/members/3")).join().status());
        assertEquals(
            503, board.send(1, 1, Request.post("/ballots", board.ballot(9))).join().status());
      }
    }
  }

  @Test
  void aWitnessWhoseEveryAnswerTakesFourSecondsIsHeard() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castPastSnapshots(board);
      Response head = Response.ok(head(board));
      Handler slow =
          _ -> new CompletableFuture<Response>().completeOnTimeout(head, 4, TimeUnit.SECONDS);
      try (Network _ = counter(board, slow)) {
        goBackToSnapshots(board);
        awaitAllNameTheWitness(board);
      }
    }
  }

  /** Counters need the second log's heads and tiles to prove the fork. */
  @Test
  void anAnswerThatComesAfterTheForkDoesNotHideTheSecondLog() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castPastSnapshots(board);
      byte[] head = head(board);
      List<byte[]> ballots = board.ballots(6, 10);
      CompletableFuture<Response> late = new CompletableFuture<>();
      try (Network _ = counter(board, late)) {
        goBackToSnapshots(board);
        board.awaitReady();
        for (int replica = 1; replica <= 4; replica++) {
          board.cast(ballots.subList(replica - 1, replica), 1, replica);
        }
        late.complete(Response.ok(head));
        for (int member = 10; member < 15; member++) {
          board.cast(board.ballots(member, member + 1), 1, 1);
        }
        assertEquals(200, board.ask(1, 1, Request.get("/checkpoint")).status());
      }
    }
  }

  /** Replica 4's snapshot is the later one, and the others learn its ballot once they are ready. */
  @Test
  void catchingUpWithALaterSnapshotDoesNotEndTheAsking() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castPastSnapshots(board);
      new RestoreSteps(board, 1, folder).mirror("all-have-it", 5);
      board.stop(4);
      board.cast(board.ballots(4, 5), 1, 1);
      byte[] head = head(board);
      for (int r = 1; r <= 3; r++) {
        board.stop(r);
        board.wipe(r);
        for (int part = 0; part <= 1; part++) {
          copyWithoutStamp(folder.resolve("snapshot-" + r + part), board.data(r, part));
        }
      }
      for (int r = 1; r <= 3; r++) {
        board.start(r, Clock.systemUTC());
      }
      IntStream.rangeClosed(1, 3).forEach(r -> board.ask(r, 1, Request.get("/health")));
      board.start(4, Clock.systemUTC());
      new RestoreSteps(board, 1, folder).mirror("all-have-it-again", 5);
      try (Network _ = counter(board, head)) {
        awaitAllNameTheWitness(board);
      }
    }
  }

  private static void awaitAllNameTheWitness(TestBoard board) {
    for (int r = 1; r <= 4; r++) {
      int replica = r;
      TestBoard.eventually(
          "it names the witness",
          () -> board.send(replica, 1, Request.get("/health")).join().text().contains("restor"));
    }
  }

  /** Authorities 1 to 3 remember no more than the snapshots, and only the fourth stops the fork. */
  @Test
  void aBoardOnSnapshotsWaitsForFourAuthoritiesHoweverLongTheyAreSilent() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castPastSnapshots(board);
      Response head = Response.ok(head(board));
      byte[] ballot = board.ballot(9);
      board.hasStandIns = false;
      AtomicInteger asked = new AtomicInteger();
      AtomicBoolean remembers = new AtomicBoolean();
      Handler fourth =
          _ -> {
            asked.incrementAndGet();
            return (remembers.get() ? head : Response.busy(Duration.ZERO)).now();
          };
      try (Network _ = authority(board, 1, NO_HEAD);
          Network _ = authority(board, 2, NO_HEAD);
          Network _ = authority(board, 3, NO_HEAD);
          Network _ = authority(board, 7, fourth)) {
        goBackToSnapshots(board);
        // Each replica asks twice a second, so this outlasts the wait for any other witness.
        TestBoard.eventually(
            "they keep asking",
            () -> {
              Response post = board.send(1, 1, Request.post("/ballots", ballot)).join();
              assertEquals(503, post.status(), "a position was given again");
              return asked.get() > 4 * 10;
            });
        assertAllWait(board, health -> health.contains("waits for 1 more authority"));
        remembers.set(true);
        assertAllWaitToBeRestored(board, "authority-7");
      }
    }
  }

  @Test
  void fourAuthoritiesWithNoHeadLetABoardStartAndItThenVouchesForARestartedReplica()
      throws IOException {
    try (TestBoard board = new TestBoard(folder, 1)) {
      board.hasStandIns = false;
      try (Network _ = authority(board, 1, NO_HEAD);
          Network _ = authority(board, 3, NO_HEAD);
          Network _ = authority(board, 5, NO_HEAD);
          Network _ = authority(board, 6, NO_HEAD)) {
        board.startAll().cast(board.ballots(0, 1), 1, 1);
      }
      // Two are still ready, which is f + 1.
      for (int replica : List.of(1, 2)) {
        board.stop(replica);
      }
      for (int replica : List.of(1, 2)) {
        board.start(replica, Clock.systemUTC());
      }
      assertEquals(List.of(2L), board.cast(board.ballots(1, 2), 1, 1));
      // One is not, since it may lie.
      List.of(1, 2, 3).forEach(board::stop);
      for (int replica : List.of(1, 2, 3)) {
        board.start(replica, Clock.systemUTC());
      }
      TestBoard.eventually(
          "it waits",
          () ->
              board
                  .send(1, 1, Request.get("/health"))
                  .join()
                  .text()
                  .contains("4 more authorities"));
    }
  }

  /** Authority 7's counter is down, and so is the server that gave masks for the lost ballot. */
  @Test
  void aServerThatRemembersNothingDoesNotSpeakForItsAuthority() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll();
        PortBlock ports = PortBlock.reserve()) {
      castPastSnapshots(board);
      board.hasStandIns = false;
      var keys = board.election.authorityKeys(7);
      var added = new Notice.AddServer(ports.nextAddress());
      AddressBook book =
          new AddressBook(board.manifest.definition())
              .with(Notice.sign(board.manifest, 7, List.of(added), keys.secrets()));

      try (Network _ = authority(board, 1, NO_HEAD);
          Network _ = authority(board, 2, NO_HEAD);
          Network third =
              Directory.of(
                  HttpNetwork.node(board.election.authorityKeys(3).tls(), 1),
                  board.manifest,
                  book);
          Network server = Directory.of(HttpNetwork.node(keys.tls(), 1), board.manifest, book)) {
        third.listen(
            ListenOptions.open(
                board.manifest.definition().authority(3).counter(),
                board.election.authorityKeys(3).tls(),
                4096),
            new Routes());
        AtomicInteger asked = new AtomicInteger();
        server.listen(
            ListenOptions.open(added.address(), keys.tls(), 4096),
            new Routes()
                .get(
                    "/" + SavedRecord.CHECKPOINT,
                    get -> {
                      asked.incrementAndGet();
                      return NO_HEAD.handle(get);
                    }));
        AtomicInteger retries = new AtomicInteger();
        try (Network _ =
            authority(
                board,
                4,
                _ -> {
                  retries.incrementAndGet();
                  return Response.busy(Duration.ZERO).now();
                })) {
          goBackToSnapshots(board);
          TestBoard.eventually("all have asked the server", () -> asked.get() >= 4);
          retries.set(0);
          TestBoard.eventually(
              "the wait for other witnesses is over", () -> retries.get() > 4 * 10);
          assertAllWait(board, health -> health.contains("waits for 1 more authority"));
        }
      }
    }
  }

  /** The limit that no rule can remove: all that answer have forgotten, or never knew. */
  @Test
  @KnownBug(id = "B7", failsWith = "a position was given again")
  void aBoardOnSnapshotsGivesNoPositionAgainThoughFourAuthoritiesRememberNothing()
      throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<Long> given = castPastSnapshots(board);
      goBackToSnapshots(board);
      assertNotEquals(given, board.cast(board.ballots(9, 10), 1, 1), "a position was given again");
    }
  }

  /** However late its answer comes. The counter is down afterwards. */
  private void goBackAndBeStoppedByACounter(TestBoard board) throws IOException {
    try (Network _ = counter(board, head(board))) {
      goBackToSnapshots(board);
      awaitAllNameTheWitness(board);
      assertAllWaitToBeRestored(board, "authority-1");
    }
  }

  private void goBackWithOnlyReplicaOneHearingACounter(TestBoard board) throws IOException {
    castPastSnapshots(board);
    try (Network _ = counter(board, head(board))) {
      putBackSnapshots(board);
      board.start(1, Clock.systemUTC());
      TestBoard.eventually("it keeps the head", () -> witnessed(board, 1).toFile().length() > 0);
    }
    board.stop(1);
    startAll(board, Clock.systemUTC());
  }

  private List<Long> castPastSnapshots(TestBoard board) throws IOException {
    takeSnapshots(board);
    return board.startAll().cast(board.ballots(3, 4), 1, 1);
  }

  private void takeSnapshots(TestBoard board) throws IOException {
    board.cast(board.ballots(0, 3), 1, 1);
    stopAll(board);
    for (int r = 1; r <= 4; r++) {
      for (int part = 0; part <= 1; part++) {
        copyWithoutStamp(board.data(r, part), folder.resolve("snapshot-" + r + part));
      }
    }
  }

  private void goBackToSnapshots(TestBoard board) throws IOException {
    putBackSnapshots(board);
    startAll(board, Clock.systemUTC());
  }

  private void putBackSnapshots(TestBoard board) throws IOException {
    wipeAll(board);
    for (int r = 1; r <= 4; r++) {
      for (int part = 0; part <= 1; part++) {
        copyWithoutStamp(folder.resolve("snapshot-" + r + part), board.data(r, part));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aReplicaOnTheOtherSideOfAForkSaysSo(int ballotsOfTheOthers) throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      stopAll(board);
      for (int r = 2; r <= 4; r++) {
        for (int part = 0; part <= 1; part++) {
          copyWithoutStamp(board.data(r, part), folder.resolve("snapshot-" + r + part));
        }
      }
      board.startAll().cast(board.ballots(1, 3), 1, 1);
      stopAll(board);
      for (int r = 2; r <= 4; r++) {
        board.wipe(r);
        for (int part = 0; part <= 1; part++) {
          copyWithoutStamp(folder.resolve("snapshot-" + r + part), board.data(r, part));
        }
      }
      for (int r = 2; r <= 4; r++) {
        board.start(r, Clock.systemUTC());
      }
      board.cast(board.ballots(10, 10 + ballotsOfTheOthers), 1, 2);
      board.start(1, Clock.systemUTC());
      TestBoard.eventually(
          "it names the fork",
          () -> board.send(1, 1, Request.get("/health")).join().text().contains("forked"));
    }
  }

  @Test
  void emptyFoldersBeginNoSecondLogWhileTheirClocksAreBeforeTheOpening() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      try (Network _ = counter(board, head(board))) {
        wipeAll(board);
        stretchTheWaitForWitnesses(board);
        startAll(board, Clock.offset(Clock.systemUTC(), Duration.ofDays(-30)));
        assertAllWaitToBeRestored(board, "authority-1");
      }
    }
  }

  @Test
  void aWitnessThatComesUpBeforeTheFirstBlockIsHeard() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      byte[] head = head(board);
      wipeAll(board);
      startAll(board, Clock.offset(Clock.systemUTC(), Duration.ofDays(-30)));
      board.awaitReady();
      try (Network _ = counter(board, head)) {
        awaitAllNameTheWitness(board);
      }
    }
  }

  /** Only a counter, which has saved nothing, knows of the notice. */
  @Test
  void aWorkerThatWasAddedSinceTheFoldersWereMadeIsAskedToo() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll();
        PortBlock ports = PortBlock.reserve()) {
      board.cast(board.ballots(0, 1), 1, 1);
      byte[] head = head(board);
      wipeAll(board);
      var replica = board.election.replicaKeys(4);
      var added = new Notice.AddWorker(ports.nextAddress(), ports.nextAddress());
      AddressBook book =
          new AddressBook(board.manifest.definition())
              .with(
                  Notice.sign(
                      board.manifest,
                      new Notice.Party(false, 4),
                      List.of(added),
                      replica.signing()));
      var authority = board.election.authorityKeys(1).tls();
      try (Network worker = HttpNetwork.node(replica.tls(), 1);
          Network counter = Directory.of(HttpNetwork.node(authority, 1), board.manifest, book)) {
        worker.listen(
            ListenOptions.open(added.peerAddress(), replica.tls(), 4096),
            new Routes().get("/" + SavedRecord.CHECKPOINT, _ -> Response.ok(head).now()));
        counter.listen(
            ListenOptions.open(board.manifest.definition().authority(1).counter(), authority, 4096),
            new Routes());
        stretchTheWaitForWitnesses(board);
        startAll(board, Clock.offset(Clock.systemUTC(), Duration.ofDays(-30)));
        assertAllWaitToBeRestored(board, "replica-4");
      }
    }
  }

  @Test
  void witnessesThatAreSilentOrShowOlderHeadsStopNoBoard() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      try (Network _ = counter(board, head(board))) {
        board.cast(board.ballots(1, 3), 1, 1);
        stopAll(board);
        board.walledOff.add(board.manifest.definition().authority(2).counter());
        assertEquals(List.of(4L), board.startAll().cast(board.ballots(3, 4), 1, 1));
      }
    }
  }
}
