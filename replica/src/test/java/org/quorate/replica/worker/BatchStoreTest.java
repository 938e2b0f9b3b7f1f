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
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.ByteWriter;
import org.quorate.base.Checksum;
import org.quorate.consensus.Digest;

class BatchStoreTest {
  @TempDir Path folder;

  /** About a megabyte, of entries that only look like ballots. */
  private static Batch batch(int number) {
    return Batch.of(
        1,
        0,
        IntStream.range(0, 16)
            .mapToObj(
                i ->
                    ByteBuffer.allocate(65_000)
                        .putShort((short) 0x0101)
                        .putInt(16 * number + i)
                        .array())
            .toList());
  }

  private BatchStore withOneFullSegment(List<Batch> batches) throws IOException {
    BatchStore store = new BatchStore(folder);
    store.put(batches);
    store.rotateIfLarge();
    assertEquals(1, store.fullSegments().size());
    return store;
  }

  @Test
  void aRetiredSegmentGoesAndWhatIsStillNeededOutlivesARestart() throws IOException {
    List<Batch> batches = IntStream.range(0, 33).mapToObj(BatchStoreTest::batch).toList();
    Digest undecided = batches.get(7).digest();
    try (BatchStore store = withOneFullSegment(batches)) {
      assertFalse(
          store.retire(store.fullSegments().getFirst(), 0, _ -> true), "copying would not pay");
      store.logged(batches.get(8).digest(), 500);
      store.logged(batches.get(9).digest(), 501);
      assertTrue(
          store.retire(
              store.fullSegments().getFirst(),
              500,
              b ->
                  batches.subList(7, 10).stream()
                      .anyMatch(one -> one.digest().equals(b.digest()))));
      assertTrue(store.has(batches.get(9).digest()));
      assertFalse(store.has(batches.get(10).digest()));
      assertFalse(store.has(batches.get(8).digest()));
      assertArrayEquals(batches.get(7).encode(), store.get(undecided));
      assertFalse(Files.exists(folder.resolve("segment-000001")));
    }
    try (BatchStore store = new BatchStore(folder)) {
      store.indexEarlierRuns();
      assertArrayEquals(batches.get(7).encode(), store.get(undecided));
    }
  }

  @Test
  void aConversionThatIsTriedAgainCopiesNoBatchTwice() throws IOException {
    Batch batch = batch(0);
    byte[] record = new ByteWriter().raw(batch.digest().bytes()).raw(batch.encode()).bytes();
    ByteBuffer old = ByteBuffer.allocate(12 + record.length).put("QBT1".getBytes(US_ASCII));
    old.putInt(batch.encode().length).putInt(Checksum.of(record)).put(record);
    for (int attempt = 0; attempt < 3; attempt++) {
      // As a start that ended before it could delete the old file.
      Files.write(folder.resolve("batches-000001"), old.array());
      try (BatchStore store = new BatchStore(folder)) {
        store.indexEarlierRuns();
        assertArrayEquals(batch.encode(), store.get(batch.digest()));
      }
    }
    try (Stream<Path> files = Files.list(folder)) {
      assertEquals(1, files.mapToLong(file -> file.toFile().length()).sum() / record.length);
    }
  }

  @Test
  void aScrubForgetsExactlyTheDamagedBatch() throws IOException {
    List<Batch> batches = List.of(batch(0), batch(1), batch(2));
    try (BatchStore store = new BatchStore(folder)) {
      store.put(batches);
      BitRotTest.flip(folder.resolve("segment-000001"), 0.5);
      assertTrue(store.scrub(0));
      assertEquals(
          List.of(true, false, true), batches.stream().map(b -> store.has(b.digest())).toList());
      store.put(batches);
      assertArrayEquals(batches.get(1).encode(), store.get(batches.get(1).digest()));
    }
  }

  @Test
  void aRecordThatALiarPlantedInHerBatchIsNotIndexedWhenItsFrameRots() throws IOException {
    Batch real = batch(0);
    byte[] planted = new ByteWriter().raw(real.digest().bytes()).raw(new byte[8]).bytes();
    byte[] length = new ByteWriter().u32(planted.length).bytes();
    ByteWriter entry = new ByteWriter().u16(0x0101).u32(7).raw(length);
    entry.raw(
        ByteBuffer.allocate(8).putInt(Checksum.of(length)).putInt(Checksum.of(planted)).array());
    try (BatchStore store = new BatchStore(folder)) {
      store.put(List.of(real, Batch.of(4, 0, List.of(entry.raw(planted).bytes())), batch(1)));
    }
    Path segment = folder.resolve("segment-000001");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[12 + "quorate/batches/2".length() + 12 + Digest.BYTES + real.encode().length] ^= 1;
    Files.write(segment, bytes);

    try (BatchStore store = new BatchStore(folder)) {
      store.indexEarlierRuns();
      assertArrayEquals(real.encode(), store.get(real.digest()));
      assertArrayEquals(batch(1).encode(), store.get(batch(1).digest()));
      assertTrue(store.retire(store.fullSegments().getFirst(), 0, _ -> true));
    }
  }

  @Test
  void aSegmentThatIsDeletedWhileOpenIsThereAtTheNextStart() throws IOException {
    try (BatchStore store = new BatchStore(folder)) {
      store.put(List.of(batch(0)));
      Files.delete(folder.resolve("segment-000001"));
      store.checkFiles();
      store.put(List.of(batch(1)));
    }
    try (BatchStore store = new BatchStore(folder)) {
      store.indexEarlierRuns();
      assertArrayEquals(batch(0).encode(), store.get(batch(0).digest()));
      assertArrayEquals(batch(1).encode(), store.get(batch(1).digest()));
    }
  }
}
