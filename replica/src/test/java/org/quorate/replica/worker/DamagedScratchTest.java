package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.consensus.Digest;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.Item;

/** A bit flips in a worker's scratch files, which have no name but that of their descriptor. */
@EnabledOnOs(OS.LINUX)
class DamagedScratchTest {
  @TempDir Path folder;

  private static void flip(Path worker, String kind, long offset) throws IOException {
    String prefix = worker.toRealPath().resolve(kind).toString();
    int flipped = 0;
    try (DirectoryStream<Path> open = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : open) {
        if (leadsTo(descriptor, prefix)) {
          try (RandomAccessFile bytes = new RandomAccessFile(descriptor.toFile(), "rw")) {
            bytes.seek(offset);
            int value = bytes.read();
            bytes.seek(offset);
            bytes.write(value ^ 4);
          }
          flipped++;
        }
      }
    }
    assertEquals(1, flipped);
  }

  private static boolean leadsTo(Path descriptor, String prefix) {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith(prefix);
    } catch (IOException closedSince) {
      return false;
    }
  }

  @Test
  void aDamagedTreeGivesNoReceiptAndIsBuiltAgainAtTheRestartThatItForces() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballot = board.ballots(0, 1);
      board.cast(ballot, 1, 1);
      // The first leaf, which is on the path of the second.
      flip(board.data(1, 1).resolve("worker-1"), "tree", 5);
      Response reply = board.send(1, 1, Request.post("/ballots", ballot.getFirst())).join();
      assertNotEquals(200, reply.status(), "it gave a receipt from a damaged tree");
      TestBoard.eventually("it stops", () -> !board.fatal.isEmpty());
      board.stop(1, 1);
      board.fatal.clear();
      board.start(1, 1, Clock.systemUTC());
      assertEquals(List.of(1L), board.cast(ballot, 1, 1));
    }
  }

  @Test
  void damagedSourcesAreNotUsed() throws IOException {
    Feed.Entry entry = new Feed.Entry(new Item(Item.Kind.BALLOT, 0, new byte[Digest.BYTES]), 0);
    try (EntrySources sources = new EntrySources(folder)) {
      sources.append(new Feed.Batch(Digest.ZERO, 1, 0, Collections.nCopies(300, entry)));
      assertEquals(Digest.ZERO, sources.at(1).digest());
      flip(folder, "sources", 50);
      assertThrows(UncheckedIOException.class, () -> sources.at(1));
    }
  }
}
