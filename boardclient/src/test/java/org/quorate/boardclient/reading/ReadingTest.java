package org.quorate.boardclient.reading;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.boardclient.reading.FakeReplica.POLICY;
import static org.quorate.boardclient.reading.FakeReplica.forked;
import static org.quorate.boardclient.reading.FakeReplica.honest;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.tlog.EntryBundle;

@Timeout(120)
class ReadingTest {
  private static final FakeReplica TRUTH = honest(1);

  private static final FakeReplica.Fault DEAD =
      (_, _) -> {
        throw new IOException("connection refused");
      };

  private static final FakeReplica.Fault PAUSED =
      (_, right) -> {
        new CountDownLatch(1).await();
        return right;
      };

  private static FakeReplica.Fault changing(String prefix) {
    return (path, right) -> {
      if (path.startsWith(prefix)) {
        right[right.length - 1] ^= 1;
      }
      return right;
    };
  }

  private static HeadTracker track(PublicRecord record) {
    return new HeadTracker(record, POLICY, new byte[0], FakeReplica.ROOM, _ -> {});
  }

  private static CertifiedLog logOf(FakeReplica replica) throws IOException {
    return track(PublicRecord.of(List.of(replica))).refresh();
  }

  /** Asserts that the entries are the true ones from {@code position}, and returns their end. */
  private static long expect(long position, Entries entries) {
    assertEquals(position, entries.start());
    for (int i = 0; i < entries.entries().size(); i++) {
      assertArrayEquals(TRUTH.entry(position + i), entries.entries().get(i));
    }
    return entries.end();
  }

  private static void read(CertifiedLog log, long from, long to) throws IOException {
    AtomicLong next = new AtomicLong(from);
    log.read(from, to, 2, Function.identity(), entries -> next.set(expect(next.get(), entries)));
    assertEquals(to, next.get());
  }

  @Test
  void rangesComeWholeAndInOrder() throws IOException {
    CertifiedLog log = logOf(honest(66_000));
    read(log, 0, 66_000);
    read(log, 255, 513);
    read(log, 7, 7);
    assertEquals(honest(12_345).head.root(), log.root(12_345));
    assertThrows(IllegalArgumentException.class, () -> log.entry(66_000));
  }

  @Test
  void aChangedEntryOrTileIsNamed() throws IOException {
    CertifiedLog entry = logOf(honest(1000).with(changing("tile/entries/001")));
    assertEquals(511, assertThrows(BadRecordException.class, () -> read(entry, 0, 1000)).entry());
    CertifiedLog tile = logOf(honest(66_000).with(changing("tile/1/000")));
    assertEquals(
        "tile/1/000 does not match the signed root",
        assertThrows(BadRecordException.class, () -> read(tile, 0, 1000)).problem());
    assertThrows(BadRecordException.class, () -> logOf(honest(1000).with(changing("tile/0/003"))));
  }

  @Test
  void aFullTileStandsInForADeletedPartialOne() throws IOException {
    FakeReplica replica = honest(100);
    CertifiedLog log = logOf(replica);
    replica
        .show(256, 1, 2, 3)
        .with(
            (path, right) -> {
              if (path.contains(".p/")) {
                throw new NoSuchFileException(path);
              }
              return right;
            });
    read(log, 0, 100);
  }

  @Test
  void oneGoodReplicaAmongEveryKindOfBadOneIsEnough() throws Exception {
    int size = 20_000;
    List<FakeReplica> replicas =
        List.of(
            honest(size).with(DEAD),
            honest(size).with(PAUSED),
            honest(size)
                .with(
                    (path, right) -> path.startsWith("tile/e") ? PAUSED.serve(path, right) : right),
            honest(size).with(changing("tile/entries")),
            honest(size).with(changing("tile/")),
            honest(size).with(changing("checkpoint")),
            honest(3),
            forked(10, size + 1, 4),
            honest(size));
    try (PublicRecord record = PublicRecord.of(replicas)) {
      HeadTracker tracker = track(record);
      while (tracker.refresh().size() < size) {
        // The replica that is behind may have answered first.
      }
      read(tracker.refresh(), 0, size);
    }
  }

  @Test
  void loadIsSpreadOverHealthyReplicas() throws IOException {
    List<FakeReplica> replicas = List.of(honest(9000), honest(9000), honest(9000));
    try (PublicRecord record = PublicRecord.of(replicas)) {
      read(track(record).refresh(), 0, 9000);
    }
    replicas.forEach(r -> assertTrue(r.asked.stream().anyMatch(p -> p.startsWith("tile/entries"))));
  }

  @Test
  void theEndOfABundleComesAloneFromASourceThatCanSendItAndIsChecked() throws IOException {
    FakeReplica files = honest(300);
    AtomicLong shift = new AtomicLong();
    RecordSource node =
        new RecordSource() {
          @Override
          public InputStream open(String path, long offset) throws IOException {
            return files.open(path, offset);
          }

          @Override
          public Optional<byte[]> readEntries(long from, long to) {
            return Optional.of(
                EntryBundle.encode(
                    LongStream.range(from, to)
                        .mapToObj(at -> TRUTH.entry(at + shift.get()))
                        .toList()));
          }
        };
    try (PublicRecord record = PublicRecord.of(List.of(node))) {
      CertifiedLog log = track(record).refresh();
      read(log, 290, 300);
      assertTrue(files.asked.stream().noneMatch(path -> path.startsWith("tile/entries")));
      shift.set(1);
      assertEquals(290, assertThrows(BadRecordException.class, () -> read(log, 290, 300)).entry());
    }
  }
}
