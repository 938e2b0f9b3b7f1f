package org.quorate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.reading.ForkException;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.election.Progress;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.SignedHead;

/** The board certified 900 entries, lost all but 300, and went on to 400 of another history. */
class GoneBackBoardTest {
  private static TestElection test;
  private static Path longer;
  private static Path shorter;

  @TempDir Path dir;
  private volatile Path served = longer;
  private final List<String> said = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void setUp(@TempDir Path shared) throws IOException {
    test = new TestElection(shared.resolve("secrets"), 5);
    longer = test.write(shared.resolve("longer"), log("a", 900));
    shorter = test.write(shared.resolve("shorter"), log("b", 400));
  }

  private static List<byte[]> log(String branch, int size) {
    return IntStream.range(0, size)
        .mapToObj(i -> ((i < 300 ? "" : branch) + i).getBytes(UTF_8))
        .toList();
  }

  private PublicRecord board(int replicas) {
    return PublicRecord.of(IntStream.range(0, replicas).mapToObj(_ -> replica()).toList());
  }

  private RecordSource replica() {
    return new RecordSource() {
      @Override
      public InputStream open(String path, long offset) throws IOException {
        return RecordSource.folder(served).open(path, offset);
      }
    };
  }

  private static SignedHead head(Path record) throws IOException {
    return test.manifest.policy().verify(Files.readAllBytes(record.resolve("checkpoint")));
  }

  private static RecordSource serving(Map<String, byte[]> files) {
    return (path, _) -> {
      if (!files.containsKey(path)) {
        throw new NoSuchFileException(path);
      }
      return new ByteArrayInputStream(files.get(path));
    };
  }

  private static byte[] evidence() throws IOException {
    return ForkEvidence.between(head(shorter), head(longer), TestElection.tree(log("a", 900)))
        .encode();
  }

  private Monitor monitor(PublicRecord board, RecordSource... counters) throws IOException {
    return new Monitor(test.manifest, board, List.of(counters), dir, said::add);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMonitorKeepsACountersEvidence(boolean boardIsUp) throws IOException {
    served = boardIsUp ? shorter : dir.resolve("down");
    try (Monitor monitor = monitor(board(4), serving(Map.of("evidence", evidence())))) {
      monitor.round();
      assertEquals(1, monitor.evidence().size(), said::toString);
      assertTrue(EvidenceFile.check(monitor.evidence().getFirst()).evidence().isFork());
    }
  }

  @Test
  void aLiarsEvidenceAndHeadCountForNothing() throws IOException {
    Path lone = test.write(dir.resolve("lone"), test.manifest, log("c", 2000), 4);
    RecordSource liar =
        serving(
            Map.of(
                "evidence", TestElection.flipped(evidence(), -40),
                "checkpoint", Files.readAllBytes(lone.resolve("checkpoint"))));
    try (Monitor monitor = monitor(board(4), liar)) {
      assertTrue(monitor.round(), said::toString);
      assertEquals(List.of(), monitor.evidence());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "saved-checkpoint", "file"})
  void aMonitorCannotTellWhileNoReplicaExplainsACertifiedHead(String shownAs) throws IOException {
    served = shorter;
    RecordSource witness = serving(Map.of(shownAs, head(longer).note()));
    boolean byWorker = shownAs.equals("saved-checkpoint");
    try (Monitor monitor =
        byWorker
            ? monitor(PublicRecord.of(List.of(replica(), witness)))
            : monitor(board(4), witness)) {
      if (shownAs.equals("file")) {
        monitor.offer(longer.resolve("checkpoint"));
      }
      assertFalse(monitor.round(), said::toString);
      assertTrue(said.getLast().contains("size 900"), said::toString);
      served = longer;
      monitor.round();
      assertFalse(monitor.evidence().isEmpty());
    }
  }

  @Test
  void aRunningMonitorNamesTheHeadThatItCannotCompare() throws IOException {
    try (Monitor monitor = monitor(board(4))) {
      assertTrue(monitor.round());
      served = shorter;
      assertFalse(monitor.round(), said::toString);
      assertTrue(said.getLast().contains("size 400"), said::toString);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aFollowingMirrorProvesTheForkFromItsOwnTiles(int sources) throws Exception {
    Mirror mirror = Mirror.open(board(sources), dir, Optional.empty(), Progress.NONE);
    assertEquals(900, mirror.update().size());
    served = shorter;
    assertThrows(ForkException.class, mirror::update);
    try (Stream<Path> files = Files.list(dir.resolve("evidence"))) {
      assertTrue(EvidenceFile.check(files.toList().getFirst()).evidence().isFork());
    }
  }

  @Test
  @Timeout(60)
  void aFollowingMirrorKeepsACountersEvidence() throws IOException {
    served = shorter;
    Mirror mirror =
        Mirror.open(board(4), dir, Optional.empty(), Progress.NONE)
            .withCounters(List.of(serving(Map.of("evidence", evidence()))));
    assertThrows(ForkException.class, () -> mirror.follow(said::add));
    assertTrue(Files.exists(dir.resolve("evidence")));
  }

  @Test
  void aMirrorForARestoreWaitsForTheOneReplicaThatHasMore() throws Exception {
    served = test.write(dir.resolve("behind"), log("a", 400));
    RecordSource far =
        (path, offset) -> {
          if (path.equals("checkpoint")) {
            LockSupport.parkNanos(Duration.ofMillis(2500).toNanos());
          }
          return RecordSource.folder(longer).open(path, offset);
        };
    try (PublicRecord board = PublicRecord.of(List.of(replica(), replica(), replica(), far))) {
      Mirror mirror = Mirror.open(board, dir.resolve("copy"), Optional.empty(), Progress.NONE);
      assertEquals(900, mirror.withEverySource().update().size());
    }
  }

  @Test
  void aMirrorForARestoreLimitsEachReadOfAReplicaThatTrickles() throws Exception {
    CountDownLatch givenUp = new CountDownLatch(1);
    RecordSource trickling =
        new RecordSource() {
          @Override
          public InputStream open(String path, long offset) throws IOException {
            if (path.equals("checkpoint")) {
              LockSupport.parkNanos(Duration.ofMinutes(2).toNanos());
            }
            return replica().open(path, offset);
          }

          @Override
          public RecordSource within(Duration time) {
            return (path, offset) -> {
              if (!path.equals("checkpoint")) {
                return replica().open(path, offset);
              }
              givenUp.countDown();
              throw new IOException("no answer in " + time);
            };
          }
        };
    try (PublicRecord board =
        PublicRecord.of(List.of(replica(), replica(), replica(), trickling))) {
      Mirror mirror = Mirror.open(board, dir, Optional.empty(), Progress.NONE);
      assertEquals(900, mirror.withEverySource().update().size());
    }
    assertEquals(0, givenUp.getCount(), "its head was awaited with no limit on the read");
  }

  @Test
  void aMirrorAsksOnlyForTheEntriesThatItLacks() throws Exception {
    served = test.write(dir.resolve("behind"), log("a", 400));
    Path copy = dir.resolve("copy");
    Mirror.copy(board(1), copy, Optional.empty(), Progress.NONE);
    try (PublicRecord board = PublicRecord.of(List.of(withoutEntriesBefore(400)))) {
      served = test.write(dir.resolve("later"), log("a", 450));
      Mirror mirror = Mirror.open(board, copy, Optional.empty(), Progress.NONE);
      assertEquals(450, mirror.update().size());
      served = longer;
      assertEquals(900, mirror.update().size());
    }
    assertEquals(
        -1, Files.mismatch(longer.resolve("tile/entries/001"), copy.resolve("tile/entries/001")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tile/0/001", "tile/entries/002"})
  void aMirrorKeepsTheBundleThatAFailedUpdateHasFilled(String blocked) throws Exception {
    served = test.write(dir.resolve("behind"), log("a", 400));
    Path copy = dir.resolve("copy");
    Mirror.copy(board(1), copy, Optional.empty(), Progress.NONE);
    try (PublicRecord board = PublicRecord.of(List.of(withoutEntriesBefore(400)))) {
      served = test.write(dir.resolve("later"), log("a", 450));
      Mirror mirror = Mirror.open(board, copy, Optional.empty(), Progress.NONE);
      assertEquals(450, mirror.update().size());
      served = longer;
      Path obstacle = Files.createDirectories(copy.resolve(blocked));
      assertThrows(IOException.class, mirror::update);
      Files.delete(obstacle);
      assertEquals(900, mirror.update().size());
    }
    assertEquals(
        -1, Files.mismatch(longer.resolve("tile/entries/001"), copy.resolve("tile/entries/001")));
  }

  @Test
  void aMirrorDoesNotBuildOnADamagedLastBundle() throws IOException {
    served = test.write(dir.resolve("behind"), log("a", 400));
    Path copy = dir.resolve("copy");
    Mirror.copy(board(1), copy, Optional.empty(), Progress.NONE);
    TestElection.flip(copy.resolve("tile/entries/001.p/144"), 3);
    served = longer;
    Mirror.copy(board(1), copy, Optional.empty(), Progress.NONE);
    assertEquals(
        -1, Files.mismatch(longer.resolve("tile/entries/001"), copy.resolve("tile/entries/001")));
  }

  /** A board whose workers have lost their disks, and have the hashes from their sequencers. */
  private RecordSource withoutEntriesBefore(int first) {
    return new RecordSource() {
      @Override
      public InputStream open(String path, long offset) throws IOException {
        if (path.startsWith("tile/entries/")) {
          throw new IOException("503 for " + path);
        }
        return replica().open(path, offset);
      }

      @Override
      public boolean servesEntries() {
        return true;
      }

      @Override
      public Optional<byte[]> readEntries(long from, long to) throws IOException {
        if (from < first) {
          throw new IOException("503 for entry " + from);
        }
        return Optional.of(EntryBundle.encode(log("a", 900).subList((int) from, (int) to)));
      }
    };
  }

  @Test
  void aMirrorWhoseSourceIsBehindDoesNotVouchForADamagedCopy() throws IOException {
    Mirror.copy(board(1), dir, Optional.empty(), Progress.NONE);
    served = test.write(dir.resolve("behind"), log("a", 400));
    assertEquals(900, Mirror.copy(board(1), dir, Optional.empty(), Progress.NONE).size());
    TestElection.flip(dir.resolve("tile/entries/002"), 9);
    String cause =
        assertThrows(
                IOException.class,
                () -> Mirror.copy(board(1), dir, Optional.empty(), Progress.NONE))
            .getMessage();
    assertTrue(cause.contains("damaged from entry 512"), cause);
  }
}
