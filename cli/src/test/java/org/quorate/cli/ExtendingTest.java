package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.Json;
import org.quorate.base.testing.Eventually;
import org.quorate.base.testing.KnownBug;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.operations.closing.LaterClose;

/**
 * Four honest authorities extend and withdraw around a deadline, while nodes go down and return.
 * Three liars say yes to everything, and sign every close at once. Whatever a command said must be
 * true of the final log, and there must be one.
 */
class ExtendingTest extends AroundADeadline {
  ExtendingTest() throws IOException {}

  @Test
  void liarsWhoSignedCannotTakeItBackNorCanTheOneHonestSigner() throws Exception {
    start();
    toggleBoard();
    liarsSign(times.get(1));
    assertHolds("as soon as the board is running", extend(1, times.get(1)));
    flood();
    command(1).withdraw();
    for (int j = 1; j <= 4; j++) {
      toggleCounter(j);
    }
    assertEquals(times.get(1), finish());
  }

  /** Counter 2 is down, and with the liars it is enough to close. */
  @Test
  void itPromisesNothingThatACounterWhichMissedItCouldUndo() throws Exception {
    start();
    toggleBoard();
    toggleCounter(2);
    liarsSign(times.get(1));
    assertHolds("the close may win", extend(1, times.get(1)));
    flood();
    for (int j : List.of(1, 3, 4)) {
      toggleCounter(j);
    }
    passTheGrace();
    toggleCounter(2);
    toggleBoard();
    assertEquals(times.getFirst(), finalDeadline());
  }

  @Test
  void itSaysSoIfTheCloseWinsWhileItRuns() throws Exception {
    start();
    LaterClose command = command(1);
    assertTrue(command.check(times.get(1)));
    liarsSign(times.get(1));
    passTheGrace();
    assertEquals(times.getFirst(), finalDeadline());
    assertHolds(
        "has closed",
        assertThrows(IllegalStateException.class, () -> command.sign(times.get(1), _ -> {}))
            .getMessage());
  }

  /** The counter runs for the first two, and is down for the third. */
  @Test
  void theLastHoldStandsWhateverTheClocksSay() throws Exception {
    start();
    Clock fast = Clock.offset(clock, Duration.ofDays(2));
    for (Instant time : List.of(times.get(2), times.get(1))) {
      assertEquals(List.of(), command(1, election.authorityKeyFile(1), fast).replaceHold(time));
      assertEquals(time, closingState(1).holdsUntil());
    }
    toggleCounter(1);
    Files.move(dir.resolve("a1"), dir.resolve("lost-data"));
    Files.move(dir.resolve("election-1"), dir.resolve("lost-election"));
    election.folder().copyTo(dir.resolve("election-1"));
    assertHolds("no longer holds", command(1).withdraw().getFirst());
    toggleCounter(1);
    assertNull(closingState(1).holdsUntil());
  }

  @Test
  void onAnotherMachineItNeedsTheCounterAndSaysSoThoughItsSignatureCounts() throws Exception {
    start();
    Path keys = Files.copy(election.authorityKeyFile(1), dir.resolve("laptop.key"));
    command(1, keys, clock).sign(times.get(2), _ -> {});
    toggleCounter(1);
    LaterClose elsewhere = command(1, keys, clock);
    assertHolds(
        "has not changed",
        assertThrows(IllegalStateException.class, elsewhere::withdraw).getMessage());
    liarsSign(times.get(1));
    String said =
        assertThrows(IllegalStateException.class, () -> elsewhere.sign(times.get(1), _ -> {}))
            .getMessage();
    assertHolds("It is in effect", said);
    assertHolds("has not changed", said);
    toggleCounter(1);
    assertEquals(times.get(2), closingState(1).holdsUntil());
    command(1, keys, clock).withdraw();
    assertNull(closingState(1).holdsUntil());
  }

  /** Returns the logged deadline. */
  private Instant extendAndLoseTheBoard() throws Exception {
    start();
    Instant logged = times.getFirst().plus(Duration.ofDays(20));
    for (int j = 1; j <= 4; j++) {
      command(j).sign(logged, _ -> {});
    }
    for (int j : List.of(1, 2, 3, 4)) {
      Eventually.sees(
          "the hold to end", () -> closingState(j), state -> state.holdsUntil() == null);
    }
    awaitProof("/extension");
    toggleBoard();
    passTheGrace();
    return logged;
  }

  /** A server hears of the log apart from its counter. */
  private void awaitProof(String path) throws InterruptedException {
    Eventually.sees(path, () -> askCounter(2, Request.get(path)).status(), status -> status == 200);
  }

  @Test
  void withItsCounterOffTooItGoesByTheLogThatOtherAuthoritiesProve() throws Exception {
    extendAndLoseTheBoard();
    toggleCounter(1);
    assertHolds("can only be moved later", extend(1, times.getLast()));
  }

  @Test
  void withTheBoardAndItsCounterOffItHearsOfTheClose() throws Exception {
    start();
    passTheGrace();
    awaitProof("/close");
    toggleBoard();
    toggleCounter(1);
    assertHolds("has closed", extend(1, times.getLast()));
  }

  @Test
  void withTheBoardOffItGoesByTheDeadlineThatItsCounterHasCounted() throws Exception {
    Instant logged = extendAndLoseTheBoard();
    assertHolds("can only be moved later", extend(1, times.getLast()));
    assertEquals("in effect already", extend(1, logged));
    String said = extend(1, logged.plus(Duration.ofDays(15)));
    assertHolds("So far: 1", said);
    assertFalse(said.contains("grace ended"), said);

    // Its server loses the proof, so only its counter's disk is left.
    for (int j = 1; j <= 4; j++) {
      toggleCounter(j);
    }
    Files.deleteIfExists(dir.resolve("a1/logged-extension"));
    toggleCounter(1);
    assertEquals(404, askCounter(1, Request.get("/extension")).status());
    assertHolds("can only be moved later", extend(1, times.getLast()));
  }

  /** On a network of its own, since one that was just refused pauses before it connects again. */
  private Response askCounter(int j, Request request) {
    try (Network fresh = HttpNetwork.client(1)) {
      return fresh.send(Endpoints.counter(manifest.definition(), j), request, PATIENCE).join();
    }
  }

  private ClosingState closingState(int j) {
    return Json.read(askCounter(j, Request.get(ClosingState.PATH)).body(), ClosingState.class);
  }

  /** Two of seven suffice. Two sign while every node is down, and their counters stay down. */
  private String signWithALowThreshold() throws Exception {
    start(2);
    toggleBoard();
    for (int j = 1; j <= 4; j++) {
      toggleCounter(j);
    }
    command(1).sign(times.get(1), _ -> {});
    return String.join(" ", command(2).sign(times.get(1), _ -> {}));
  }

  @Test
  void withALowThresholdItSaysThatTheOthersCanClose() throws Exception {
    assertHolds("Until 6 have signed, the others are enough to close", signWithALowThreshold());
  }

  /** No new election has such a threshold. One that was signed with it must still end. */
  @Test
  void withALowThresholdTheOthersCloseIfItsSignersStayDown() throws Exception {
    Instant deadline = deadlineWithItsSignersDown();
    assertEquals(times.getFirst(), deadline);
  }

  @Test
  @KnownBug(id = "B69", failsWith = "closed over a signed extension")
  void withALowThresholdASignedExtensionHoldsThoughItsSignersStayDown() throws Exception {
    Instant deadline = deadlineWithItsSignersDown();
    assertEquals(times.get(1), deadline, "closed over a signed extension");
  }

  private Instant deadlineWithItsSignersDown() throws Exception {
    signWithALowThreshold();
    passTheGrace();
    toggleBoard();
    toggleCounter(3);
    toggleCounter(4);
    ahead = Duration.ofHours(10);
    return finalDeadline();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void whateverACommandSaidIsTrueOfTheFinalLog(long seed) throws Exception {
    start();
    Random random = new Random(seed);
    for (int step = 0; step < 14; step++) {
      int j = 1 + random.nextInt(4);
      Instant time = times.get(1 + random.nextInt(2));
      switch (random.nextInt(12)) {
        case 0, 1, 2, 3 -> extend(j, time);
        case 4 -> command(j).withdraw();
        case 5, 6 -> toggleBoard();
        case 7 -> toggleCounter(j);
        case 8, 9 -> liarsSign(time);
        case 10 -> flood();
        default -> passTheGrace();
      }
    }
    finish();
  }
}
