package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One log for each election: who may begin it, and who must wait to be shown it. */
class StartTest {
  private static final Instant OPENS = Instant.parse("2030-05-12T08:00:00Z");

  @TempDir Path folder;
  private LocalBoard board;
  private final AtomicReference<Instant> now = new AtomicReference<>(OPENS.minusSeconds(60));
  private final List<StartPermit> permits = new ArrayList<>();
  private int wipes;

  @BeforeEach
  void makeBoard() {
    board = new LocalBoard(4, folder);
    board.permits =
        () -> {
          permits.add(new StartPermit(OPENS, now::get));
          return permits.getLast();
        };
  }

  @AfterEach
  void stopBoard() {
    board.close();
    assertEquals(List.of(), board.fatal);
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() < deadline, "it never happened");
      Thread.sleep(20);
    }
  }

  private void awaitStarted() throws InterruptedException {
    await(
        () ->
            IntStream.rangeClosed(1, 4)
                .allMatch(r -> board.get(r).hasStarted() && board.get(r).status().ready()));
  }

  private void wipe(int... replicas) throws IOException {
    for (int replica : replicas) {
      Files.move(board.data(replica), folder.resolve("lost-" + wipes++));
    }
  }

  /** Waits out the grace after which a replica would count itself. */
  private void assertStayUnready(int... replicas) throws InterruptedException {
    board.get(replicas[0]).submit(board.certify(replicas[0], LocalBoard.ballots(900, 901)));
    Thread.sleep(board.timing.graceMs() + 1000);
    for (int replica : replicas) {
      assertFalse(board.get(replica).status().ready(), "replica " + replica);
    }
  }

  @Test
  void anIdleBoardStartsWhenVotingOpensAndThenSurvivesAFullRestart() throws Exception {
    board.start(1, 2, 3, 4);
    await(() -> board.get(1).status().ready());
    assertFalse(board.get(1).hasStarted());
    now.set(OPENS);
    awaitStarted();

    board.stop(1, 2, 3, 4);
    wipe(4);
    board.start(1, 2, 3, 4);
    board.get(1).submit(board.certify(1, LocalBoard.ballots(0, 3)));
    assertEquals(3, board.awaitCertified(4, 4).size());
  }

  @Test
  void lateProcessesBeginNoLogUntilTheirOperatorsSaySo() throws Exception {
    now.set(OPENS.plusSeconds(1));
    board.start(1, 2, 3, 4);
    assertStayUnready(1, 2, 3, 4);
    assertFalse(board.get(1).hasStarted());
    permits.subList(0, 3).forEach(StartPermit::grant);
    awaitStarted();
  }

  @Test
  void emptyReplicasShownAnOldPrefixStayUnreadyAcrossRestarts() throws Exception {
    board.start(1, 2, 3, 4);
    now.set(OPENS);
    board.get(1).submit(board.certify(1, LocalBoard.ballots(0, 3)));
    board.awaitCertified(1, 4);
    board.stop(1);
    board.get(2).submit(board.certify(2, LocalBoard.ballots(3, 6)));
    board.awaitCertified(2, 7);
    board.stop(2, 3, 4);
    wipe(2, 3, 4);

    board.start(1, 2, 3, 4);
    await(() -> IntStream.rangeClosed(2, 4).allMatch(r -> board.get(r).status().size() == 4));
    board.stop(2, 3, 4);
    board.start(2, 3, 4);
    permits.forEach(StartPermit::grant);
    assertStayUnready(1, 2, 3, 4);
  }
}
