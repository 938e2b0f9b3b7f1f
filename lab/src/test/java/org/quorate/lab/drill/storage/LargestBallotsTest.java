package org.quorate.lab.drill.storage;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.base.testing.LeastHeap;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.cli.Main;
import org.quorate.net.Request;
import org.quorate.tlog.Tile;

/** A replica with the launcher's least heap, in an election whose bundles have 15 MB. */
@Timeout(300)
class LargestBallotsTest {
  private static final int BUNDLES = 16;

  @TempDir Path folder;

  private Process start(StoredBoard board, int replica) throws IOException {
    return LeastHeap.java(
            folder.resolve("log"),
            Main.class,
            "replica",
            "run",
            "--election=" + board.election.electionDir(),
            "--keys=" + board.election.replicaKeyFile(replica),
            "--data=" + board.data(replica))
        .start();
  }

  /** Asks for all at once, and again until each has been served. */
  private void readAll(StoredBoard board, Process node, List<String> paths) throws Exception {
    var worker = new AddressBook(board.manifest.definition()).publicPort(4, 0);
    List<String> left = new ArrayList<>(paths);
    Callable<List<String>> askAll =
        () -> {
          assertTrue(node.isAlive(), Files.readString(folder.resolve("log")));
          List<CompletableFuture<List<String>>> unserved = new ArrayList<>();
          for (String path : left) {
            Request read = Request.get(path).allowingAnswerOf(Request.LONGEST_ANSWER);
            unserved.add(
                board
                    .client
                    .send(worker, read, Duration.ofSeconds(60))
                    .handle(
                        (reply, _) ->
                            reply != null && reply.status() == 200 ? List.of() : List.of(path)));
          }
          left.clear();
          unserved.forEach(one -> left.addAll(one.join()));
          return left;
        };
    Eventually.sees("every path to be served", StoredBoard.LONGEST_WAIT, askAll, List::isEmpty);
  }

  @Test
  void itFetchesTheLogAndServesManyReadersAtOnce() throws Exception {
    try (StoredBoard board = new StoredBoard(folder, 4, 3, BUNDLES, 60_000, false, 240)) {
      board.start(1, 2, 3);
      Process node = start(board, 4);
      try {
        readAll(board, node, List.of("/health"));
        board.assertStoresAll(4);
        List<String> paths = new ArrayList<>();
        for (int first = 0; first < BUNDLES * Tile.WIDTH; first += Tile.WIDTH) {
          paths.add("/entries/" + (first + 1) + "/" + (first + Tile.WIDTH));
          for (int member = first + 1; member < first + 17; member++) {
            paths.add("/members/" + member);
            paths.add("/entries/" + member + "/" + (member + 1));
          }
        }
        readAll(board, node, paths);
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }
}
