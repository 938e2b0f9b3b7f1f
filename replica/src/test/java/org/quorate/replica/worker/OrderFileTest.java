package org.quorate.replica.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.ByteWriter;
import org.quorate.boardclient.reading.HeadFile;
import org.quorate.consensus.Digest;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.Frozen;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/** The file of the order by itself, over several bundles and batches of many sizes. */
class OrderFileTest {
  private static final int SIZE = 1000;

  @TempDir static Path election;
  private static Manifest manifest;

  @TempDir Path folder;
  private final List<EntrySources.Source> sources = new ArrayList<>();
  private LogIndex log;

  @BeforeAll
  static void makeElection() throws IOException {
    manifest = LocalElection.offline(3, 4).members(2).create(election).folder().manifest();
  }

  @BeforeEach
  void fillIndex() {
    log = new LogIndex(manifest);
    sources.add(EntrySources.Source.NONE);
    Random random = new Random(1);
    while (sources.size() < SIZE) {
      Digest batch = Digest.of(leaf(-sources.size()).bytes());
      int origin = 1 + random.nextInt(4);
      for (int left = 1 + random.nextInt(90); left > 0 && sources.size() < SIZE; left--) {
        sources.add(new EntrySources.Source(batch, origin, origin + 300, 3 * left));
        log.appendLeaf(leaf(sources.size()), sources.getLast());
      }
    }
  }

  @AfterEach
  void freeIndex() {
    log.close();
  }

  private static Hash leaf(int seed) {
    return Merkle.leaf(ByteBuffer.allocate(Integer.BYTES).putInt(seed).array());
  }

  private Path file() {
    return folder.resolve("order");
  }

  private boolean loads(int size) throws IOException {
    try (LogIndex loaded = new LogIndex(manifest)) {
      return new OrderFile(folder, loaded, size).load(loaded, log.tree().head(size))
          && IntStream.range(0, size)
              .allMatch(at -> loaded.sources().at(at).equals(sources.get(at)));
    }
  }

  @Test
  void itGrowsThroughRestartsAndNamesABatchOnceInABundle() throws IOException {
    int saved = 0;
    for (int size : List.of(1, 2, 255, 256, 257, 512, 700, SIZE)) {
      new OrderFile(folder, log, saved).extendTo(size);
      assertTrue(loads(size), "at " + size);
      // What a torn write leaves beyond the saved head.
      Files.write(file(), new byte[] {-1, -1, -1}, StandardOpenOption.APPEND);
      saved = size;
    }
    assertTrue(Files.size(file()) < 36 * SIZE);
  }

  @Test
  void damageAnywhereIsMendedWhileItRuns() throws IOException {
    OrderFile order = new OrderFile(folder, log, 0);
    order.extendTo(SIZE);
    byte[] right = Files.readAllBytes(file());
    for (int at = 3; at < right.length; at += 701) {
      byte[] damaged = at % 2 == 0 ? Arrays.copyOf(right, at + 1) : right.clone();
      damaged[at] ^= (byte) 0x80;
      Files.write(file(), damaged);
      long bundle = 0;
      while (order.scrub(bundle)) {
        bundle++;
      }
      assertArrayEquals(right, Files.readAllBytes(file()), "at " + at);
    }
  }

  @Test
  void aFileThatIsCutShortDoesNotLoadAndIsWholeBeforeTheNextHead() throws IOException {
    OrderFile order = new OrderFile(folder, log, 0);
    order.extendTo(600);
    Files.write(file(), Arrays.copyOf(Files.readAllBytes(file()), 10_000));
    assertFalse(loads(600));
    order.extendTo(601);
    assertTrue(loads(601));
  }

  @Test
  void theFileThatRelease050WroteIsReadAndThenReplaced() throws Exception {
    String archive = "../testdata/version-2-release-0.5.0/election.tar.gz";
    assertEquals(
        0, new ProcessBuilder("tar", "xzf", archive, "-C", folder.toString()).start().waitFor());
    Manifest old = ElectionFolder.readManifest(folder.resolve("election"));
    Path worker = folder.resolve("replica-1/data/worker-1");
    TreeHead head = new HeadFile(worker, "head", old.policy()).highest().orElseThrow().head();
    try (LogIndex before = new LogIndex(old);
        LogIndex after = new LogIndex(old)) {
      OrderFile order = new OrderFile(worker, before, head.size());
      assertTrue(order.load(before, head));
      order.extendTo(head.size());
      byte[] replaced = Files.readAllBytes(worker.resolve("order"));
      assertEquals("quorate/order/2\n", new String(replaced, 0, 16, US_ASCII));
      assertTrue(order.load(after, head));
      assertEquals(
          before.sources().between(0, head.size()), after.sources().between(0, head.size()));
      Frozen.same("file-order", replaced);
    }
  }

  @Test
  void theFirstFormatIsReadAndThenReplaced() throws IOException {
    ByteWriter old = new ByteWriter().raw("quorate/order/1\n".getBytes(US_ASCII));
    for (int at = 0; at < 600; at++) {
      EntrySources.Source source = sources.get(at);
      old.raw(log.tree().leaf(at).bytes()).raw(source.digest().bytes());
      old.u16(source.origin()).u16(source.lane()).u16(source.place());
    }
    Files.write(file(), old.bytes());
    assertTrue(loads(600));
    new OrderFile(folder, log, 600).extendTo(SIZE);
    assertTrue(loads(SIZE));
    assertTrue(Files.size(file()) < 36 * SIZE);
  }
}
