package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.base.PendingFile;
import org.quorate.net.Request;
import org.quorate.net.Response;

class DamagedRollTest {
  @TempDir Path folder;

  /** The test's replicas share one election folder, so only its operator can repair it. */
  @Test
  void aValidBallotIsNeverCalledInvalidAndIsTakenOnceTheRollIsWholeAgain() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = board.ballots(0, 2);
      board.cast(ballots.subList(0, 1), 1, 1);
      Path roll = board.election.electionDir().resolve("roll");
      byte[] whole = Files.readAllBytes(roll);
      BitRotTest.flip(roll, (32 + 32 + 5.5) / whole.length);

      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        int status =
            board.send(replica, 1, Request.post("/ballots", ballots.get(1))).join().status();
        assertTrue(status >= 500, "a fault of the node, and no verdict: " + status);
        assertTrue(
            board.send(replica, 1, Request.get("/health")).join().text().startsWith("damaged"));
      }

      PendingFile.replace(roll, whole);
      board.awaitReady();
      assertEquals(List.of(2L), board.cast(ballots.subList(1, 2), 1, 1));
    }
  }

  @ParameterizedTest
  @CsvSource({"2, roll tables/1 manifest policy", "3, roll manifest policy"})
  void noDownloadOfTheElectionsFilesHoldsADamagedByte(int version, String names)
      throws IOException {
    try (TestBoard board =
        new TestBoard(folder, 1, election -> election.version(version)).startAll()) {
      for (String name : names.split(" ", -1)) {
        Path file = board.election.electionDir().resolve(name);
        byte[] whole = Files.readAllBytes(file);
        Request all = Request.get("/" + name);
        assertArrayEquals(whole, board.send(1, 1, all).join().body());

        BitRotTest.flip(file, 0.9);
        Response reply = board.send(1, 1, all).join();
        assertTrue(
            reply.status() == 503 || Arrays.equals(whole, reply.body()), name + " came damaged");
        // Peers repair their own copies from the parts that are sound.
        Response part = board.send(1, 1, all.withHeader("range", "bytes=7-99")).join();
        assertEquals(206, part.status());
        assertArrayEquals(Arrays.copyOfRange(whole, 7, 100), part.body());
      }
    }
  }
}
