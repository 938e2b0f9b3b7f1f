package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.quorate.base.DiskWatch;
import org.quorate.net.Fault;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.Response;
import org.quorate.net.Routes;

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
  void itIsNotReadyWhileItReachesNoQuorumOfReplicas() throws IOException {
    startFour();
    eventually("health", () -> status(1).ready());
    awaitMoreRounds();
    network.handlers.remove(workerAddress(1));
    network.handlers.remove(workerAddress(2));
    eventually("a complaint", () -> status(1).state() == Health.State.CUT_OFF);
    assertEquals(503, get(1, "/health").status());
    assertTrue(shows("quorate_state{state=\"cut_off\"} 1.0"));

    useBoard(board);
    eventually("health", () -> status(1).ready() && get(1, "/health").status() == 200);
  }

  @Test
  void itIsNotReadyWhileTheReplicasAnswerAndHaveNoQuorum() throws IOException {
    startFour();
    for (Health said : List.of(Health.cutOff("no quorum"), Health.joining("no log"))) {
      eventually("health", () -> get(1, "/health").status() == 200);
      board.health = said;
      eventually("a complaint", () -> get(1, "/health").text().contains("replicas that can serve"));
      board.health = Health.READY;
    }
  }

  @Test
  void aReplicaThatIsDamagedTooIsStillCutOffOrJoining() throws IOException {
    startFour();
    Health damaged = Health.damaged("a ballot is missing");
    for (Health hidden : List.of(Health.cutOff("no quorum"), Health.joining("no log"))) {
      board.health = damaged;
      eventually("health", () -> get(1, "/health").status() == 200);
      board.health = damaged.and(hidden);
      eventually("a complaint", () -> get(1, "/health").text().contains("replicas that can serve"));
    }
  }

  @Test
  void workersThatOnlyCannotCallCountWhileMoreThanMayLieAreReady() throws IOException {
    startFour();
    board.health = Health.of(Fault.Kind.CANNOT_CALL, "it reaches 2 replicas");
    eventually("a complaint", () -> get(1, "/health").text().contains("replicas that can serve"));
    Response ready =
        Health.READY
            .response()
            .withHeader(
                Routes.ELECTION_HEADER, get(1, "/health").headers().get(Routes.ELECTION_HEADER));
    Handler well =
        request -> request.path().equals("/health") ? ready.now() : board.handle(request);
    network.handlers.put(workerAddress(4), well);
    eventually("one replica", () -> get(1, "/health").text().contains("reaches 1 replicas"));
    network.handlers.put(workerAddress(3), well);
    eventually("health", () -> get(1, "/health").status() == 200);

    board.health = Health.cutOff("it reaches 2 replicas");
    eventually("their sequencers", () -> get(1, "/health").text().contains("reaches 2 replicas"));
  }

  /** It asks a replica again only once it has taken in the last answer. */
  @Test
  void aReplicaThatSaysItIsCutOffCountsNoLonger() throws IOException {
    start(1);
    eventually("the board", () -> status(1).ready() && board.headsServed.get() > 2);
    Response cutOff =
        Health.cutOff("no quorum")
            .response()
            .withHeader(Routes.ELECTION_HEADER, fixture.manifest.idHex());
    CountDownLatch askedAgain = new CountDownLatch(4);
    for (int replica = 1; replica <= 4; replica++) {
      AtomicInteger asked = new AtomicInteger();
      network.handlers.put(
          workerAddress(replica),
          request -> {
            if (!request.path().equals("/health")) {
              return board.handle(request);
            }
            if (asked.incrementAndGet() == 2) {
              askedAgain.countDown();
            }
            return cutOff.now();
          });
    }
    eventually("second questions", () -> askedAgain.getCount() == 0);
    String said = get(1, "/health").text();
    assertTrue(said.contains("replicas that can serve"), said);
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
