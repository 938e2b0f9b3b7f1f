package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.authority.counting.Erasure;
import org.quorate.authority.counting.Shard;
import org.quorate.base.PendingFile;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.Proceedings;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.memory.WrongOpenings;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.tally.Opening;
import org.quorate.tlog.ForkEvidence;

/** Counting, opening and repair, in running nodes. */
class CounterTest extends CounterHarness {
  @Test
  void theResultWaitsForFourRightOpeningsNamesTheWrongOneAndThenAppears() throws IOException {
    board.append(ballots.subList(0, 20));
    start(1);
    awaitSize(1, 21);
    assertEquals(
        Outcome.open(20).with(Proceedings.of(Fixture.CLOSES, Amendment.Counts.NONE, null)),
        result(1));

    board.append(fixture.officersClose());
    Opening wrong =
        WrongOpenings.ofNoBallots(
            fixture.manifest, 6, fixture.authority(6).secrets(), board.head().head());
    board.append(wrong.sign(fixture.manifest, fixture.authority(6).secrets()));
    start(2);
    start(3);
    awaitSize(1, 26);
    assertEquals(Outcome.State.WAITING, result(1).state());
    assertNull(result(1).yes());
    assertEquals(List.of(4, 5, 7), result(1).waitingFor());
    assertEquals(List.of(new Outcome.Exclusion(6, List.of(22L))), result(1).excluded());

    start(7);
    eventually("a final result", () -> result(1).state() == Outcome.State.FINAL);
    assertEquals(Fixture.yesOfFirst(20), result(1).yes());
    assertEquals(List.of(1, 2, 3, 7), result(1).used().stream().sorted().toList());
  }

  @Test
  void aCertifiedCloseOpensNothingUntilItsOwnClockAgrees() throws IOException {
    board.append(ballots.subList(0, 5)).append(fixture.scheduledClose());
    clock.now = Fixture.CLOSES.minusMillis(1);
    start(1);
    awaitSize(1, 7);
    awaitMoreRounds();
    assertEquals(List.of(), board.postedOpenings);
    assertFalse(Files.exists(file(1, "opening")));

    clock.now = Fixture.CLOSES;
    eventually("the opening", () -> status(1).opened());
  }

  @Test
  void neitherItsClockNorAnyRequestOpensWithoutACloseEntry() throws IOException {
    board.append(ballots.subList(0, 5));
    clock.now = Fixture.CLOSES.plusSeconds(86_400);
    start(1);
    awaitSize(1, 6);
    for (String path : List.of("/close", "/open", "/openings", "/count", "/result")) {
      Response reply = counter(1).handle(Request.post(path, fixture.officersClose())).join();
      assertEquals(4, reply.status() / 100, path);
    }
    awaitMoreRounds();
    assertEquals(List.of(), board.postedOpenings);
    assertEquals(
        Outcome.open(5).with(Proceedings.of(Fixture.CLOSES, Amendment.Counts.NONE, null)),
        result(1));
  }

  @Test
  void aHeadWithoutAQuorumIsNotCounted() throws IOException {
    board.append(ballots.subList(0, 5)).append(fixture.officersClose()).signers = 2;
    start(1);
    eventually("several rounds", () -> board.headsServed.get() > 12);
    assertEquals(
        new AuthorityStatus(
            fixture.manifest.idHex(), 1, Health.starting("it is catching up"), 0, 0, false, false),
        status(1));
    assertEquals(List.of(), board.postedOpenings);
  }

  @ParameterizedTest
  @ValueSource(strings = {"forged order", "invalid ballot", "member twice", "ballot after close"})
  void aCertifiedLogThatBreaksARuleIsNeverOpened(String defect) throws IOException {
    board.append(ballots.subList(0, 5));
    byte[] close = fixture.officersClose();
    switch (defect) {
      case "forged order" -> board.append(spoiled(close));
      case "invalid ballot" -> board.append(spoiled(ballots.get(5))).append(close);
      case "member twice" -> board.append(fixture.ballots(2, 3)).append(close);
      default -> board.append(close).append(ballots.get(5));
    }
    start(1);
    awaitHalt(1);
    assertEquals(List.of(), board.postedOpenings);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 9})
  void aPeersConflictingHeadStopsTheOpeningForGoodAndLeavesEvidence(int otherBallots)
      throws IOException {
    board.append(ballots.subList(0, 5)).append(fixture.officersClose());
    MockBoard other =
        boardWith(0).append(ballots.subList(1, 1 + otherBallots)).append(fixture.officersClose());
    network.handlers.put(counterAddress(2), checkpointOnly(other));
    // The replicas show one head, but one of them holds the tiles of the other history.
    network.handlers.put(
        workerAddress(4), r -> (r.path().startsWith("/tile") ? other : board).handle(r));
    start(1);
    awaitHalt(1);
    byte[] evidence = Files.readAllBytes(file(1, "fork-evidence"));
    assertTrue(ForkEvidence.verify(evidence, fixture.manifest.policy()).isFork());
    assertArrayEquals(evidence, get(1, "/evidence").body());

    network.handlers.remove(counterAddress(2));
    useBoard(board);
    stop(1);
    start(1);
    awaitHalt(1);
    start(3); // It sees one history, but authority 1 hands it the evidence.
    awaitHalt(3);
    assertEquals(List.of(), board.postedOpenings);
  }

  @Test
  void aCertifiedHeadThatNoReplicaExplainsHoldsTheOpeningBack() throws IOException {
    board.append(ballots.subList(0, 5)).append(fixture.officersClose());
    MockBoard witness = boardWith(9);
    network.handlers.put(counterAddress(2), checkpointOnly(witness));
    start(1);
    awaitSize(1, 7);
    // The size is published before anyone is asked, and the first question is only the routine one.
    eventually("the question before opening", () -> witness.headsServed.get() >= 2);
    network.handlers.remove(counterAddress(2));
    awaitMoreRounds();
    assertEquals(List.of(), board.postedOpenings);
  }

  @Test
  void lyingAndStallingPeersCannotHoldTheOpeningBack() throws IOException {
    board.append(ballots.subList(0, 5)).append(fixture.officersClose());
    MockBoard minority = boardWith(9);
    minority.signers = 1;
    network.handlers.put(counterAddress(2), checkpointOnly(minority));
    network.handlers.put(counterAddress(3), _ -> new CompletableFuture<>());
    network.handlers.put(counterAddress(4), _ -> Response.text(200, "nonsense").now());
    start(1);
    eventually("the opening", () -> status(1).opened());
  }

  @Test
  void havingOpenedOneHeadItHaltsForAnotherEvenWithoutItsSums() throws IOException {
    board.append(ballots.subList(0, 5)).append(fixture.officersClose());
    start(1);
    eventually("the opening", () -> status(1).opened());
    stop(1);
    byte[] first = board.postedOpenings.getFirst();

    Files.delete(file(1, "sums"));
    useBoard(boardWith(4).append(fixture.officersClose()));
    start(1);
    awaitHalt(1);
    stop(1);

    Files.delete(file(1, "opening"));
    board.append(first);
    start(1);
    awaitHalt(1);
    assertEquals(List.of(), board.postedOpenings);
  }

  /** With any memory of the first log's head, it would halt for a fork before this last guard. */
  @ParameterizedTest
  @ValueSource(strings = {"its folder", "the log"})
  void havingOpenedOneHeadItOpensNoOther(String whoRemembers) throws IOException {
    board.append(ballots.subList(0, 5)).append(fixture.officersClose());
    start(1);
    eventually("the opening", () -> status(1).opened());
    stop(1);
    byte[] first = board.postedOpenings.getFirst();

    for (String kind : List.of("sums", "head", "leaves")) {
      Files.delete(file(1, kind));
    }
    useBoard(boardWith(4).append(fixture.officersClose()));
    if (whoRemembers.equals("the log")) {
      Files.delete(file(1, "opening"));
      Files.delete(Path.of(file(1, "opening") + ".copy"));
      board.append(first);
    }
    start(1);
    eventually("it decides", () -> halted(1) || !board.postedOpenings.isEmpty());
    assertEquals(List.of(), board.postedOpenings);
    assertEquals(4, status(1).ballots(), "it has counted the second log");
    assertFalse(Files.exists(file(1, "fork-evidence")), "it has seen no fork");
  }

  @Test
  void itPostsTheSameBytesUntilTheyAreLoggedAndNeverAfter() throws IOException {
    board.append(ballots.subList(0, 5)).append(fixture.officersClose()).logsOpenings = false;
    network.handlers.remove(workerAddress(2));
    start(1);
    eventually("two posts", () -> board.postedOpenings.size() >= 2);
    assertFalse(status(1).opened());
    stop(1);
    board.logsOpenings = true;
    start(1);
    eventually("the opening", () -> status(1).opened());
    stop(1);
    board.postedOpenings.forEach(post -> assertArrayEquals(board.postedOpenings.getFirst(), post));

    int posts = board.postedOpenings.size();
    Files.delete(file(1, "sums"));
    Files.delete(file(1, "opening"));
    start(1);
    eventually("finding its opening", () -> status(1).opened());
    assertEquals(posts, board.postedOpenings.size());
  }

  @Test
  void aFailedWriteStopsTheNodeBeforeTheOpeningLeaves() throws IOException {
    board.append(ballots.subList(0, 5)).append(fixture.officersClose());
    Files.createDirectories(file(1, "opening").resolve("in the way"));
    start(1);
    awaitHalt(1);
    assertEquals(1, fatal.size());
    assertEquals(List.of(), board.postedOpenings);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stale", "missing", "empty", "torn", "corrupt", "foreign"})
  void anyCheckpointLeadsToTheSameOpening(String state) throws IOException {
    board.append(ballots.subList(0, 300));
    int writer = state.equals("foreign") ? 2 : 1;
    start(writer);
    awaitSize(writer, 301);
    stop(writer);
    byte[] saved = Files.readAllBytes(file(writer, "sums"));
    Path file = file(1, "sums");
    Files.createDirectories(file.getParent());
    switch (state) {
      case "missing" -> Files.delete(file);
      case "empty" -> Files.write(file, new byte[0]);
      case "torn" -> Files.write(file, Arrays.copyOf(saved, saved.length / 2));
      case "corrupt" -> Files.write(file, spoiled(saved));
      default -> Files.write(file, saved);
    }
    board.append(ballots.subList(300, 320)).append(fixture.officersClose());
    board.lowestEntryServed.set(Long.MAX_VALUE);
    start(1);
    awaitSize(1, 322);
    assertEquals(state.equals("stale") ? 301 : 0, board.lowestEntryServed.get());
    assertOpensRightly(320);
  }

  @Test
  void aCheckpointFromAnotherHistoryIsEvidenceOfAFork() throws IOException {
    board.append(ballots.subList(0, 5));
    start(1);
    awaitSize(1, 6);
    stop(1);
    useBoard(boardWith(0).append(ballots.subList(1, 9)).append(fixture.officersClose()));
    start(1);
    awaitHalt(1);
    assertTrue(Files.exists(file(1, "fork-evidence")));
    assertEquals(0, status(1).ballots());
    assertEquals(List.of(), board.postedOpenings);
    assertEquals(Health.halted("the board has forked"), status(1).health());
    Response refusal = counter(1).handle(Request.post("/mask", new byte[0])).join();
    assertEquals(503, refusal.status());
    assertTrue(refusal.text().contains("halted"));
  }

  @Test
  void anAuthorityWhoseBoardServesAnotherElectionSaysSo() throws IOException {
    board.passesProbes = false;
    for (int replica = 1; replica <= 2; replica++) {
      network.handlers.put(
          workerAddress(replica),
          _ -> Response.text(503, "").withHeader(Routes.ELECTION_HEADER, "other").now());
    }
    start(1);
    eventually("a complaint", () -> get(1, "/health").text().startsWith("wrong_election"));
    assertEquals(Health.State.WRONG_ELECTION, status(1).state());
  }

  @Test
  void shardsGiveTheSameOpeningAndADeadOnesRangesAreRedone() throws IOException {
    board.append(ballots).append(fixture.officersClose());
    var config = fixture.config(1, folder.resolve("shard"), clock);
    nodes.put(-1, AuthorityNode.start(config.withPart(new AuthorityPart.Shard("live:1")), network));
    AtomicInteger counted = new AtomicInteger();
    Handler shard = network.handlers.get("live:1");
    network.handlers.put(
        "live:1",
        r ->
            shard
                .handle(r)
                .whenComplete(
                    (reply, _) ->
                        counted.addAndGet(
                            r.path().equals(Shard.PATH) && reply.status() == 200 ? 1 : 0)));
    config = fixture.config(1, data(1), clock).withShards(List.of("live:1", "dead:1"));
    nodes.put(1, AuthorityNode.start(config, network));
    assertOpensRightly(BALLOTS);
    // Its last count may still be under way, if the counter has made that one itself.
    Eventually.sees("two counts from the live shard", counted::get, count -> count >= 2);
  }

  @Test
  void secretsAreErasedOnlyOnceTheResultStandsAndTheNodeHasStopped() throws IOException {
    Path keys = Files.copy(fixture.election.authorityKeyFile(1), folder.resolve("copy.key"));
    var election = fixture.election.folder();
    board.append(ballots.subList(0, 5)).append(fixture.officersClose());
    start(1);
    eventually("the opening", () -> status(1).opened());
    assertThrows(IOException.class, () -> Erasure.erase(election, keys, data(1), true, List.of()));
    stop(1);
    assertThrows(
        IllegalStateException.class,
        () -> Erasure.erase(election, keys, data(1), false, List.of()));
    assertFalse(AuthorityKeyring.read(keys).secrets().isErased());

    for (int authority = 1; authority <= 4; authority++) {
      start(authority);
    }
    eventually("its opening", () -> status(1).opened());
    eventually("a final result", () -> result(1).state() == Outcome.State.FINAL);
    stop(1);
    Erasure.erase(election, keys, data(1), false, List.of());
    AuthorityKeyring erased = AuthorityKeyring.read(keys);
    assertTrue(erased.secrets().isErased());
    assertFalse(Files.exists(file(1, "sums")));
    stop(2);
    assertThrows(IOException.class, () -> Erasure.erase(election, keys, data(2), true, List.of()));
    assertTrue(Files.exists(file(2, "sums")));
    var config = AuthorityNode.Config.of(election, erased, data(1));
    assertThrows(IllegalArgumentException.class, () -> AuthorityNode.start(config, network));
  }

  /** A right opening is unique, so whichever way the sums were reached, they were identical. */
  private void assertOpensRightly(int count) throws IOException {
    eventually("the opening", () -> status(1).opened());
    start(5); // It replays from nothing, and judges the opening by its own public sums.
    awaitSize(5, count + 3);
    assertEquals(count, result(5).ballots());
    assertEquals(List.of(), result(5).excluded());
    assertFalse(result(5).waitingFor().contains(1));
  }

  private long vouched(int authority) {
    return gauge(authority, "quorate_tally_vouched");
  }

  private long gauge(int authority, String name) {
    return get(authority, "/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }

  @Test
  void ballotsThatTheirOwnReplicasVerifiedCountTheSame() throws IOException {
    useBoard(boardWith(100));
    board.append(fixture.officersClose());
    board.vouchedFor = IntStream.range(0, 40).mapToObj(i -> ballots.get(2 * i)).toList();
    for (int authority : List.of(1, 2, 3, 5)) {
      start(authority);
    }
    eventually("its opening", () -> status(1).opened());
    eventually("a result", () -> result(1).state() == Outcome.State.FINAL);
    assertEquals(Fixture.yesOfFirst(100), result(1).yes());
    assertEquals(40, vouched(1));
    assertEquals(0, vouched(5), "it has no replica of its own");
  }

  @Test
  void onlyItsOwnReplicasWordForThatVeryBallotSparesAProof() throws IOException {
    byte[] invalid = spoiled(ballots.get(20));
    useBoard(boardWith(20).append(invalid));
    board.vouchedFor = List.of(invalid);
    MockBoard own = boardWith(20).append(invalid);
    own.vouchedFor = List.of(ballots.get(20));
    network.handlers.put(workerAddress(1), own);
    start(1);
    eventually("a halt", () -> status(1).state() == Health.State.HALTED);
  }

  /** Each look then finds that the log has stood still for a long time. */
  private void letQuietMinutesPassUntil(String what, BooleanSupplier condition) {
    eventually(
        what,
        () -> {
          clock.now = clock.now.plusSeconds(1);
          return condition.getAsBoolean();
        });
  }

  @Test
  void whatItSkippedIsVerifiedOnceTheBoardIsQuietAndOnlyOnce() throws IOException {
    useBoard(boardWith(40));
    board.vouchedFor = ballots.subList(0, 40);
    start(1);
    awaitSize(1, 41);
    assertEquals(40, vouched(1));
    assertEquals(41, gauge(1, "quorate_tally_unrechecked"));
    letQuietMinutesPassUntil("the recheck", () -> gauge(1, "quorate_tally_unrechecked") == 0);

    stop(1);
    start(1);
    eventually("a first look", () -> status(1).size() == 41);
    eventually("its saved mark", () -> gauge(1, "quorate_tally_unrechecked") == 0);
  }

  @Test
  void anInvalidBallotThatItSkippedHaltsItAfterARestartAndNoRestartLetsItOpen() throws IOException {
    byte[] invalid = spoiled(ballots.get(20));
    useBoard(boardWith(20).append(invalid));
    board.vouchedFor = List.of(invalid);
    start(1);
    awaitSize(1, 22);
    eventually("a checkpoint", () -> Files.exists(file(1, "sums")));
    stop(1);
    start(1);
    letQuietMinutesPassUntil("a halt", () -> halted(1));

    stop(1);
    board.append(fixture.officersClose());
    start(1);
    awaitHalt(1);
    assertEquals(List.of(), board.postedOpenings);
    assertFalse(Files.exists(file(1, "opening")));
  }

  @Test
  void aDamagedRollEntryDelaysTheCountAndIsFetchedFromAReplica() throws IOException {
    Path copy = folder.resolve("election");
    for (String name : fixture.election.folder().fileNames()) {
      PendingFile.replace(
          copy.resolve(name), Files.readAllBytes(fixture.election.folder().file(name)));
    }
    ElectionFolder own = ElectionFolder.open(copy);
    byte[] roll = Files.readAllBytes(copy.resolve("roll"));
    try (RandomAccessFile file = new RandomAccessFile(copy.resolve("roll").toFile(), "rw")) {
      file.seek(32 + 32 * 3);
      file.writeLong(0);
    }
    useBoard(boardWith(10));
    var config = AuthorityNode.Config.of(own, fixture.election.authorityKeys(1), data(1));
    nodes.put(1, AuthorityNode.start(config.withClock(clock), network, fatal::add));
    eventually("it notices", () -> status(1).state() == Health.State.DAMAGED);

    byte[] firstBlock = Arrays.copyOfRange(roll, 32, 32 + 64 * 32);
    network.handlers.put(
        workerAddress(3),
        request ->
            request.path().equals("/roll")
                ? Response.bytes(206, firstBlock).now()
                : board.handle(request));
    awaitSize(1, 11);
    assertArrayEquals(roll, Files.readAllBytes(copy.resolve("roll")));
  }

  @Test
  void aDamagedOpeningIsWrittenAgainAndItsCopyOutlivesARestart() throws IOException {
    board.logsOpenings = false;
    board.append(ballots.subList(0, 5)).append(fixture.officersClose());
    start(1);
    eventually("an opening", () -> !board.postedOpenings.isEmpty());
    byte[] opening = board.postedOpenings.getFirst();
    Files.write(file(1, "opening"), spoiled(opening));
    eventually("a repair", () -> holds(file(1, "opening"), opening));

    stop(1);
    Files.write(file(1, "opening"), spoiled(opening));
    board.postedOpenings.clear();
    start(1);
    eventually("an opening", () -> !board.postedOpenings.isEmpty());
    assertArrayEquals(opening, board.postedOpenings.getFirst());
  }

  private static boolean holds(Path file, byte[] bytes) {
    try {
      return Arrays.equals(Files.readAllBytes(file), bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
