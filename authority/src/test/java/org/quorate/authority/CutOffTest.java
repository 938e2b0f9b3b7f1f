package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.quorate.base.DiskWatch;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.Request;

/** What an authority says of itself while it cannot do its job. */
class CutOffTest extends CounterHarness {
  private boolean shows(String metric) {
    return get(1, "/metrics").text().contains("\n" + metric + "\n");
  }

  /** As many as casting needs. */
  private void startFour() throws IOException {
    for (int authority = 1; authority <= 4; authority++) {
      start(authority);
    }
  }

  @Test
  void itIsNotReadyWhileItReachesTooFewAuthoritiesUntilTheClose() throws IOException {
    startFour();
    eventually("health", () -> get(1, "/health").status() == 200);
    Handler fourth = network.handlers.remove(counterAddress(4));
    eventually("a complaint", () -> get(1, "/health").text().startsWith("cut_off"));
    assertTrue(get(1, "/health").text().contains("4 5 6 7"));
    network.handlers.put(counterAddress(4), fourth);
    eventually("health", () -> get(1, "/health").status() == 200);

    stop(4);
    eventually("a complaint", () -> get(1, "/health").status() == 503);
    board.append(fixture.officersClose());
    eventually("health", () -> get(1, "/health").status() == 200);
  }

  @Test
  void itIsNotReadyWhileItsDiskHangs() throws Exception {
    start(1);
    eventually("health", () -> status(1).ready());
    // Opening a pipe for writing blocks until somebody reads it.
    Path pipe = data(1).resolve("pipe");
    assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
    Files.move(pipe, file(1, "leaves"), StandardCopyOption.ATOMIC_MOVE);
    try {
      board.append(ballots.subList(0, 1));
      eventually("a complaint", () -> status(1).cause().equals(DiskWatch.CAUSE));
      assertTrue(get(1, "/health").text().startsWith("damaged"));
    } finally {
      try (var _ = new RandomAccessFile(file(1, "leaves").toFile(), "rw")) {
        stop(1);
      }
    }
  }

  @Test
  void itIsNotReadyWhileNoProbeGetsThroughThoughEveryReplicaSaysThatItIsReady() throws IOException {
    startFour();
    eventually("health", () -> status(1).ready());
    awaitMoreRounds();
    board.passesProbes = false;
    eventually("a complaint", () -> status(1).state() == Health.State.CUT_OFF);
    assertEquals(503, get(1, "/health").status());
    assertTrue(shows("quorate_state{state=\"cut_off\"} 1.0"));

    board.passesProbes = true;
    eventually("health", () -> status(1).ready() && get(1, "/health").status() == 200);
  }

  @Test
  void oneWorkerThatPassesItsProbesIsEnoughWhateverTheReplicasSay() throws IOException {
    startFour();
    board.health = Health.cutOff("its sequencer does not answer");
    for (int replica = 1; replica <= 4; replica++) {
      network.handlers.remove(workerAddress(replica));
    }
    eventually("a complaint", () -> get(1, "/health").text().contains("no probe"));
    network.handlers.put(workerAddress(3), board);
    eventually("health", () -> get(1, "/health").status() == 200);
  }

  @Test
  void aProofThatIsGivenAgainCountsForNothing() throws IOException {
    start(1);
    eventually("health", () -> status(1).ready());
    AtomicReference<Request> first = new AtomicReference<>();
    for (int replica = 1; replica <= 4; replica++) {
      network.handlers.put(
          workerAddress(replica),
          request ->
              board.handle(
                  request.path().startsWith(BoardProbe.PATH)
                      ? first.updateAndGet(old -> old == null ? request : old)
                      : request));
    }
    eventually("a complaint", () -> status(1).cause().contains("no probe"));
  }

  @Test
  void itCountsTheSecondsByWhichTheCloseIsOverdue() throws IOException {
    start(1);
    eventually("health", () -> status(1).ready());
    assertTrue(shows("quorate_close_overdue_seconds 0.0"));
    clock.now = Fixture.CLOSES.plus(fixture.definition.grace()).plusSeconds(40);
    assertTrue(shows("quorate_close_overdue_seconds 40.0"));
    board.append(fixture.officersClose());
    eventually("the close", () -> shows("quorate_close_overdue_seconds 0.0"));
  }
}
