package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.Json;
import org.quorate.boardclient.health.CountedDeadline;
import org.quorate.election.ExtensionFiles;
import org.quorate.election.OperatorHold;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;

/** Nothing that signers do afterwards, and no damaged file, loses an extension. */
class LaterDeadlinesTest extends OneAuthority {
  private ExtensionFiles written() {
    return new ExtensionFiles(fixture.manifest, fixture.election.electionDir());
  }

  private int post(int authority, Instant deadline) {
    byte[] signature = fixture.election.extension(authority, deadline).encode();
    return ask(Request.post("/extension/signatures", signature)).status();
  }

  private boolean boardHas(int authority, Instant deadline) {
    return board.extensionSignatures.stream()
        .map(bytes -> ExtensionSignature.decode(fixture.manifest, bytes))
        .anyMatch(one -> one.authority() == authority && one.deadline().equals(deadline));
  }

  private Path stored(String name) {
    return folder.resolve("data/extensions").resolve(name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSignatureThatItNoLongerStandsByStillReachesTheBoard(boolean withdraws) throws IOException {
    connect(0);
    node.close();
    Instant next = withdraws ? OperatorHold.NONE : LATER.plusSeconds(3600);
    written().write(fixture.election.extension(1, LATER));
    if (!withdraws) {
      written().write(fixture.election.extension(1, next));
    }
    holdFile().write(OperatorHold.UNSET.next(next));
    start();
    passTheDeadline();
    awaitMoreRounds();
    assertTrue(boardHas(1, LATER));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void laterSignaturesTakeNothingBack(boolean itHasSigned) throws IOException {
    connect(0);
    // Once it has signed a time, it keeps the liar's part even before the others have come.
    List<Integer> before = itHasSigned ? List.of(1, 5) : List.of(2, 3, 4, 5);
    assertEquals(200, hold(itHasSigned ? LATER : OperatorHold.NONE));
    before.forEach(j -> assertEquals(200, post(j, LATER)));
    for (int i = 1; i <= 20; i++) {
      assertEquals(200, post(5, LATER.plusSeconds(i)));
    }
    List.of(2, 3).forEach(j -> assertEquals(200, post(j, LATER)));
    assertEquals(200, hold(OperatorHold.NONE));
    restart();
    passTheDeadline();
    assertHoldsTheClose();
    assertEquals(LATER, board.wholeExtensions.getFirst());
    try (var files = Files.list(stored(""))) {
      assertEquals(4 + 8, files.count(), "the extension, and the liar's latest");
    }
  }

  @Test
  void aSignatureThatIsBeingCopiedHoldsTheCloseAndIsReadOnceItIsWhole() throws IOException {
    ExtensionSignature own = fixture.election.extension(1, LATER);
    Files.createDirectories(written().file(own).getParent());
    Files.createFile(written().file(own));
    passTheDeadline();
    assertHoldsTheClose();
    assertTrue(ask(Request.get("/health")).text().startsWith("damaged"));
    Files.write(written().file(own), own.encode());
    eventually("the signature is passed on", () -> boardHas(1, LATER));
    eventually("health", () -> status().ready());
    assertEquals(0, board.closeSignatures.size());
  }

  @Test
  void aHoldKeepsTheCloseBackWithoutItsSignature() {
    assertEquals(200, hold(LATER));
    passTheDeadline();
    assertHoldsTheClose();
  }

  @Test
  void aDamagedPartOfAnAgreedExtensionHoldsTheCloseUntilAnotherCounterSendsIt() throws IOException {
    IntStream.rangeClosed(2, 5).forEach(j -> assertEquals(200, post(j, LATER)));
    Response list = ask(Request.get("/extension/signatures"));
    node.close();
    Files.write(stored("3-" + LATER.toEpochMilli()), new byte[3]);
    board.wholeExtensions.clear();
    start();
    passTheDeadline();
    assertHoldsTheClose();
    assertEquals(Health.State.DAMAGED, status().state());

    network.handlers.put(counterAddress(2), serving(list));
    restart();
    eventually("the whole extension", () -> board.wholeExtensions.contains(LATER));
    eventually("health", () -> status().ready());
  }

  /** Two signers reached one counter and two another, and no other counter has their signatures. */
  @Test
  void signaturesThatReachedDifferentCountersMeet() throws IOException {
    connect(0);
    List.of(2, 3).forEach(j -> assertEquals(200, post(j, LATER)));
    startOtherCounters();
    network.handlers.put(counterAddress(6), serving(ask(Request.get("/extension/signatures"))));
    node.close();
    Files.move(folder.resolve("data"), folder.resolve("other"));
    patience = Duration.ofDays(1);
    start();
    List.of(4, 5).forEach(j -> assertEquals(200, post(j, LATER)));
    passTheDeadline();
    eventually("a decision", () -> board.wholeExtensions.size() + board.closeSignatures.size() > 0);
    assertEquals(0, board.closeSignatures.size(), "signatures on the close");
  }

  private static Handler serving(Response list) {
    return request ->
        (request.path().equals("/extension/signatures") ? list : Response.text(404, "")).now();
  }

  @Test
  void anotherAuthoritysUnreadableFileStopsNeitherTheCountNorTheCloseNorTheOpening()
      throws IOException {
    Path link = written().file(fixture.election.extension(2, LATER));
    Files.createDirectories(link.getParent());
    Files.createSymbolicLink(link, folder.resolve("nowhere"));
    board.append(fixture.ballots(0, 2));
    eventually("a complaint", () -> status().cause().contains(link.toString()));
    passTheDeadline();
    assertEquals(Fixture.CLOSES, signedDeadline());
    board.append(fixture.scheduledClose());
    eventually("the opening", () -> status().opened() && status().ready());
  }

  @Test
  void aFailedWriteOfASignatureStopsTheNode() throws IOException {
    Files.createDirectories(stored("1-" + LATER.toEpochMilli()).resolve("in the way"));
    written().write(fixture.election.extension(1, LATER));
    eventually("a stop", () -> !fatal.isEmpty());
  }

  /** The signers' counters come back after the board, and this one has not signed. */
  @Test
  void afterARestartItHearsTheOtherCountersBeforeItSignsTheClose() throws IOException {
    awaitMoreRounds();
    patience = Duration.ofDays(1);
    restart();
    passTheDeadline();
    assertHoldsTheClose();

    startOtherCounters();
    network.handlers.remove(counterAddress(2));
    assertHoldsTheClose();
    List<byte[]> agreed =
        IntStream.rangeClosed(2, 5)
            .mapToObj(j -> fixture.election.extension(j, LATER).encode())
            .toList();
    network.handlers.put(counterAddress(2), serving(Response.json(agreed)));
    eventually("the whole extension", () -> board.wholeExtensions.contains(LATER));
    assertHoldsTheClose();
  }

  @Test
  void silentCountersAndLiarsDelayTheCloseOnlyForItsPatience() throws IOException {
    awaitMoreRounds();
    patience = Duration.ofSeconds(2);
    restart();
    network.handlers.put(counterAddress(2), MemoryNetwork.STALLED);
    network.handlers.put(counterAddress(3), serving(Response.text(200, "[null]")));
    IntStream.rangeClosed(5, 7).forEach(j -> assertEquals(200, post(j, LATER)));
    passTheDeadline();
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  /** As after a pause that it did not notice. What the others said before counts for nothing. */
  @Test
  void thoughItHasSeenNoOutageItHearsTheOtherCountersOnceTheCloseIsDue() throws IOException {
    node.close();
    Files.move(folder.resolve("data"), folder.resolve("first"));
    patience = Duration.ofDays(1);
    startOtherCounters();
    start();
    eventually("it has caught up", () -> status().ready());
    awaitMoreRounds();
    network.handlers.remove(counterAddress(2));
    passTheDeadline();
    assertHoldsTheClose();
    startOtherCounters();
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  /** A copy of its sums, taken while it runs, stands for what a crash leaves. */
  @Test
  void itSavesAnExtensionInTheRoundThatCountsIt() throws IOException {
    assertAnExtensionOutlastsACrash();
  }

  private void assertAnExtensionOutlastsACrash() throws IOException {
    Supplier<Instant> counted =
        () ->
            Json.read(ask(Request.get(CountedDeadline.PATH)).body(), CountedDeadline.class)
                .deadline();
    eventually("its first checkpoint", () -> Files.exists(file("sums")));
    var signatures =
        IntStream.rangeClosed(2, 5).mapToObj(j -> fixture.election.extension(j, LATER)).toList();
    board.append(Extension.of(fixture.manifest, signatures).encode());
    eventually("it has counted", () -> counted.get().equals(LATER));
    awaitMoreRounds();
    byte[] left = Files.readAllBytes(file("sums"));
    connect(0);
    node.close();
    Files.write(file("sums"), left);
    start();
    assertEquals(LATER, counted.get());
  }

  /** Both came from another copy of the election folder, and no other node has them. */
  @Test
  void afterALostDataFolderItStillHasItsSignatureOnTheTimeThatItHoldsFor() throws IOException {
    writesBesideKeys = true;
    connect(0);
    restart();
    assertEquals(200, hold(LATER));
    assertEquals(200, post(1, LATER));
    node.close();
    Files.move(folder.resolve("data"), folder.resolve("lost"));
    start();
    IntStream.rangeClosed(2, 4).forEach(j -> assertEquals(200, post(j, LATER)));
    passTheDeadline();
    assertHoldsTheClose();
    assertTrue(board.wholeExtensions.contains(LATER), "the board gets the whole extension");
  }

  /** B970: it signed, and then lost its machine, with the hold. */
  @Test
  void itsOwnSignatureFromOthersHoldsTheCloseUntilItWithdraws() throws IOException {
    List<byte[]> signed =
        IntStream.of(1, 2).mapToObj(j -> fixture.election.extension(j, LATER).encode()).toList();
    network.handlers.put(counterAddress(2), serving(Response.json(signed)));
    restart();
    eventually("it has the list", () -> Files.exists(stored("2-" + LATER.toEpochMilli())));
    restart();
    passTheDeadline();
    assertHoldsTheClose();
    assertEquals(200, hold(OperatorHold.NONE));
    assertEquals(Fixture.CLOSES, signedDeadline());
    var _ = post(1, LATER);
    restart();
    awaitMoreRounds();
    assertEquals(null, holdsUntil());
  }

  @Test
  void anotherElectionsFilesInItsElectionFolderHoldNothingBack() throws IOException {
    Fixture rehearsal = new Fixture(folder.resolve("rehearsal"), 5);
    for (int j = 1; j <= 4; j++) {
      written().write(rehearsal.election.extension(j, LATER));
    }
    restart();
    passTheDeadline();
    awaitMoreRounds();
    assertEquals(Health.READY, status().health());
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  /** It has found the board past the later time, and must now find it past the earlier one. */
  @Test
  void aWithdrawalAfterItsTimeHasPassedLeavesItWilling() {
    board.othersAreWilling = false;
    assertEquals(200, hold(LATER));
    clock.now = LATER.plus(Fixture.GRACE);
    board.now = clock.now;
    eventually("it is willing", () -> !board.saidWilling.isEmpty());
    assertEquals(200, hold(OperatorHold.NONE));
    awaitMoreRounds();
    board.othersAreWilling = true;
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  /** It cannot read the board in every other second. */
  @Test
  void aBoardThatComesAndGoesCannotPutTheCloseOff() throws IOException {
    patience = Duration.ofSeconds(4);
    restart();
    passTheDeadline();
    for (var replica : fixture.definition.replicas()) {
      network.handlers.put(
          replica.workers().getFirst().address(),
          request ->
              request.path().equals("/checkpoint") && System.nanoTime() / 1_000_000_000 % 2 == 0
                  ? Response.busy(Duration.ZERO).now()
                  : board.handle(request));
    }
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  /** One replica goes on serving its head. Operators may sign a later time meanwhile. */
  @Test
  void itsWaitDoesNotEndWhileTheBoardHasNoQuorum() throws Exception {
    patience = Duration.ofSeconds(8);
    restart();
    passTheDeadline();
    eventually("the wait", () -> board.clocksAsked.get() >= 8);
    connect(1);
    Thread.sleep(patience);
    assertHoldsTheClose();
    connect(4);
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  /** A folder of release 0.6.0 has no proof. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterARestartWithNoBoardItsServerKnowsTheExtension(boolean hasProof) throws IOException {
    assertAnExtensionOutlastsACrash();
    connect(4);
    eventually("the saved proof", () -> Files.exists(folder.resolve("data/logged-extension")));
    connect(0);
    node.close();
    Files.delete(hasProof ? file("sums") : folder.resolve("data/logged-extension"));
    start();
    assertEquals(
        LATER.getEpochSecond(), gauge("quorate_deadline_seconds"), "its server's deadline");
  }

  @Test
  void afterARestartWithNoBoardAnExtendedCloseIsNotOverdue() throws IOException {
    assertAnExtensionOutlastsACrash();
    node.close();
    clock.now = OVER.plusSeconds(60);
    AtomicBoolean foundNoBoard = new AtomicBoolean();
    network.handlers.put(
        counterAddress(2),
        request -> {
          foundNoBoard.compareAndSet(false, request.path().equals("/evidence"));
          return Response.text(404, "").now();
        });
    start();
    eventually("it asks the others, having found no board", foundNoBoard::get);
    assertEquals(0, gauge("quorate_close_overdue_seconds"));
  }

  private long gauge(String name) {
    String line =
        ask(Request.get("/metrics"))
            .text()
            .lines()
            .filter(one -> one.startsWith(name))
            .findFirst()
            .orElseThrow();
    return (long) Double.parseDouble(line.substring(line.lastIndexOf(' ')));
  }
}
