package org.quorate.authority;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.net.Health;
import org.quorate.net.Response;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.SignedHead;

/** Counters whose board has been put back from backups. */
class GoneBackTest extends CounterHarness {
  private SignedHead served(int authority) {
    return fixture.manifest.policy().verify(get(authority, "/checkpoint").body());
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "restarted", "restarted without its sums"})
  void itShowsItsHighestHeadAndIsUnhealthyUntilTheBoardHasItAgain(String how) throws IOException {
    useBoard(boardWith(9));
    start(1);
    awaitSize(1, 10);
    if (!how.equals("running")) {
      stop(1);
    }
    if (how.endsWith("sums")) {
      Files.delete(file(1, "sums"));
    }
    useBoard(boardWith(5));
    if (!how.equals("running")) {
      start(1);
    }
    eventually("rounds", () -> board.headsServed.get() > 2);
    assertEquals(10, served(1).size());
    eventually("a complaint", () -> status(1).state() == Health.State.DAMAGED);
    assertTrue(status(1).cause().contains("10 entries"), status(1).cause());
    assertFalse(Files.exists(file(1, "fork-evidence")), "a prefix is no fork");

    useBoard(boardWith(12));
    eventually("health", () -> status(1).ready() && status(1).size() == 13);
  }

  /** As when a snapshot lists added workers that have since been switched off. */
  @Test
  void workersThatServeWhileTheyAwaitUnorderedBallotsAreComparedToo() throws IOException {
    useBoard(boardWith(9));
    start(1);
    awaitSize(1, 10);
    MockBoard old = boardWith(5);
    old.health = ReplicaStatus.AWAITS_UNORDERED;
    useBoard(old);
    eventually("a complaint", () -> status(1).state() == Health.State.DAMAGED);
    assertTrue(status(1).cause().contains("10 entries"), status(1).cause());
  }

  @Test
  void aRestartedCounterStopsRestoredOnesFromOpeningASecondTally() throws IOException {
    useBoard(boardWith(9).append(fixture.officersClose()));
    start(1);
    eventually("the opening", () -> status(1).opened());
    stop(1);
    useBoard(boardWith(8).append(fixture.officersClose()));
    start(1);
    eventually("rounds", () -> board.headsServed.get() > 2);
    start(2);
    eventually("it decides", () -> status(2).opened() || status(2).state() == Health.State.HALTED);
    assertEquals(List.of(), board.postedOpenings);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kept", "lost", "damaged"})
  void aShorterLogThatWentAnotherWayLeavesEvidence(String leaves) throws IOException {
    useBoard(boardWith(1300));
    start(1);
    awaitSize(1, 1301);
    stop(1);
    if (!leaves.equals("kept")) {
      byte[] bytes = Files.readAllBytes(file(1, "leaves"));
      bytes[9000] ^= 1;
      Files.write(file(1, "leaves"), leaves.equals("lost") ? new byte[0] : bytes);
      start(1);
      eventually("health", () -> status(1).ready());
      stop(1);
    }
    useBoard(boardWith(300).append(fixture.officersClose()));
    start(1);
    eventually("evidence", () -> get(1, "/evidence").status() == 200);
    ForkEvidence evidence =
        ForkEvidence.verify(
            Files.readAllBytes(file(1, "fork-evidence")), fixture.manifest.policy());
    assertTrue(evidence.isFork());
    assertEquals(302, evidence.smaller().size());
    assertEquals(1301, evidence.larger().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRunningCounterMendsItsHeadAndItsLeaves(boolean deleted) throws IOException {
    useBoard(boardWith(300));
    start(1);
    eventually("it saves the head", () -> status(1).ready() && status(1).size() == 301);
    for (Path file : List.of(file(1, "head"), file(1, "leaves"))) {
      byte[] whole = Files.readAllBytes(file);
      if (deleted) {
        Files.delete(file);
      } else {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.write(ByteBuffer.wrap(new byte[] {(byte) ~whole[40]}), 40);
        }
      }
      eventually("a repair of " + file.getFileName(), () -> holds(file, whole));
    }
  }

  private static boolean holds(Path file, byte[] bytes) {
    try {
      return Arrays.equals(bytes, Files.readAllBytes(file));
    } catch (IOException absent) {
      return false;
    }
  }

  @Test
  void leavesThatCouldNotBeReadOnceAreComparedLater() throws IOException {
    useBoard(boardWith(9));
    start(1);
    awaitSize(1, 10);
    stop(1);
    Path away = Files.move(file(1, "leaves"), folder.resolve("away"));
    useBoard(boardWith(5).append(ballots.subList(9, 10)));
    AtomicInteger asked = new AtomicInteger();
    network.handlers.put(
        workerAddress(1),
        request -> {
          if (Thread.currentThread().getName().equals("gone-back-watch")
              && request.path().equals("/checkpoint")) {
            asked.incrementAndGet();
          }
          return board.handle(request);
        });
    start(1);
    eventually("a second look at the shorter log", () -> asked.get() > 1);
    assertFalse(Files.exists(file(1, "fork-evidence")), "it needed no leaves");
    Files.move(away, file(1, "leaves"), REPLACE_EXISTING);
    eventually("evidence", () -> get(1, "/evidence").status() == 200);
  }

  /** Each has counted one log. No replica serves either, as after a restart of a forked board. */
  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void countersProveAForkWithNoBoard(int ballotsOfTheSecond) throws IOException {
    useBoard(boardWith(9));
    start(1);
    eventually("it has counted", () -> status(1).size() == 10 && status(1).ready());
    stop(1);
    useBoard(boardWith(ballotsOfTheSecond).append(fixture.ballots(9, 10)));
    start(2);
    eventually("it has counted", () -> status(2).size() > 1 && status(2).ready());
    for (int replica = 1; replica <= 4; replica++) {
      network.handlers.put(workerAddress(replica), _ -> Response.text(503, "joining").now());
    }
    start(1);
    for (int j : List.of(1, 2)) {
      eventually("evidence", () -> get(j, "/evidence").status() == 200);
      assertTrue(
          ForkEvidence.verify(get(j, "/evidence").body(), fixture.manifest.policy()).isFork());
    }
  }

  @Test
  void aReplicaThatRemembersMoreHoldsTheOpeningBack() throws IOException {
    useBoard(boardWith(5).append(fixture.officersClose()));
    MockBoard intact = boardWith(9);
    network.handlers.put(
        workerAddress(4),
        request ->
            request.path().equals("/saved-checkpoint")
                ? Response.ok(intact.head().note()).now()
                : Response.text(503, "catching up").now());
    start(1);
    awaitSize(1, 7);
    awaitMoreRounds();
    assertEquals(List.of(), board.postedOpenings);
  }
}
