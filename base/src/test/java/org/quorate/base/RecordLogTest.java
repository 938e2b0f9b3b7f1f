package org.quorate.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordLogTest {
  private static final List<String> RECORDS = List.of("first", "", "third", "fourth and last");

  private final Path file;
  private final Disk disk;
  private final List<Long> starts = new ArrayList<>();
  private final List<Long> ends = new ArrayList<>();
  private final byte[] whole;

  RecordLogTest(@TempDir Path folder) throws IOException {
    file = folder.resolve("log");
    disk = new FolderDisk(folder);
    try (RecordLog log = RecordLog.open(disk, "log", "title/1", (_, _) -> {})) {
      for (String record : RECORDS) {
        starts.add(log.append(record.getBytes(UTF_8)));
        ends.add(log.size());
      }
    }
    whole = Files.readAllBytes(file);
  }

  /** Opens the file, appends a record, and returns what was there before. */
  private List<String> reopen() {
    List<String> read = new ArrayList<>();
    try (RecordLog log =
        RecordLog.open(disk, "log", "title/1", (bytes, _) -> read.add(new String(bytes, UTF_8)))) {
      log.append(new byte[] {'x'});
    }
    return read;
  }

  private void assertKeeps(IntPredicate kept, byte[] damaged) throws IOException {
    Files.write(file, damaged);
    List<String> expected = new ArrayList<>();
    IntStream.range(0, RECORDS.size()).filter(kept).mapToObj(RECORDS::get).forEach(expected::add);
    assertEquals(expected, reopen());
    expected.add("x");
    assertEquals(expected, reopen());
  }

  private byte[] flipped(int offset) {
    byte[] flipped = whole.clone();
    flipped[offset] ^= (byte) (1 << (offset % 8));
    return flipped;
  }

  @Test
  void aCutAnywhereKeepsExactlyTheRecordsBeforeIt() throws IOException {
    for (int offset : IntStream.range(0, whole.length).toArray()) {
      assertKeeps(i -> ends.get(i) <= offset, Arrays.copyOf(whole, offset));
    }
  }

  @Test
  void aFlippedBitAnywhereCostsOnlyItsOwnRecord() throws IOException {
    for (int offset : IntStream.range(0, whole.length).toArray()) {
      assertKeeps(i -> offset < starts.get(i) || offset >= ends.get(i), flipped(offset));
    }
  }

  @Test
  void aScrubNoticesAnyFlippedBitInAnOpenFile() throws IOException {
    for (int offset = 0; offset < whole.length; offset++) {
      Files.write(file, whole);
      try (RecordLog log = RecordLog.open(disk, "log", "title/1", (_, _) -> {})) {
        log.scrub();
        assertFalse(log.isDamaged());
        Files.write(file, flipped(offset));
        log.scrub();
        assertTrue(log.isDamaged());
        for (int i = 0; i < RECORDS.size(); i++) {
          boolean hit = starts.get(i) <= offset && offset < ends.get(i);
          assertArrayEquals(hit ? null : RECORDS.get(i).getBytes(UTF_8), log.read(starts.get(i)));
        }
      }
    }
  }

  @Test
  void whatIsLeftOfADamagedRecordIsKeptWhereverItLies() throws IOException {
    for (int i = 0; i < RECORDS.size(); i++) {
      for (long offset = starts.get(i); offset < ends.get(i); offset++) {
        byte[] damaged = flipped((int) offset);
        Object[] left = {
          Arrays.copyOfRange(damaged, starts.get(i).intValue(), ends.get(i).intValue())
        };
        Files.write(file, damaged);
        try (RecordLog log = RecordLog.openFinished(disk, "log", "title/1", (_, _) -> {})) {
          assertArrayEquals(left, log.remains().toArray());
        }
        List<byte[]> kept = new ArrayList<>();
        try (RecordLog log = RecordLog.open(disk, "log", "title/1", (_, _) -> {}, kept::add)) {
          kept.addAll(log.remains());
        }
        assertArrayEquals(left, kept.toArray());
      }
    }
  }

  @Test
  void aPageThatTheDeviceCannotReadCostsOnlyTheRecordsOnIt() {
    List<byte[]> records = Collections.nCopies(12, new byte[1012]);
    records.forEach(record -> Arrays.fill(record, (byte) 7));
    RecordLog.rewrite(disk, "log", "title/1", records).close();
    List<Long> offsets = new ArrayList<>();
    RecordLog.open(new BadSecondPage(disk), "log", "title/1", (_, at) -> offsets.add(at / 1024))
        .close();
    assertEquals(List.of(0L, 1L, 2L, 8L, 9L, 10L, 11L), offsets);
  }

  @Test
  void aLastPageThatTheDeviceCannotReadIsCutLikeAnyDamagedTail() {
    List<byte[]> records = Collections.nCopies(6, new byte[1012]);
    records.forEach(record -> Arrays.fill(record, (byte) 7));
    RecordLog.rewrite(disk, "log", "title/1", records).close();
    List<Long> offsets = new ArrayList<>();
    List<byte[]> tails = new ArrayList<>();
    try (RecordLog log =
        RecordLog.open(
            new BadSecondPage(disk),
            "log",
            "title/1",
            (_, at) -> offsets.add(at / 1024),
            tails::add)) {
      assertEquals(List.of(0L, 1L, 2L), offsets);
      assertEquals(7, tails.getFirst()[RecordLog.FRAME_BYTES], "what could be read is saved");
      assertTrue(log.size() < Disk.PAGE_BYTES);
    }
  }

  private record BadSecondPage(Disk real) implements Disk {
    @Override
    public File open(String name) {
      File file = real.open(name);
      InvocationHandler handler =
          (proxy, method, arguments) -> {
            if (method.getName().equals("read")
                && (long) arguments[0] < 2 * PAGE_BYTES
                && (long) arguments[0] + (int) arguments[1] > PAGE_BYTES) {
              throw new UncheckedIOException(new IOException("Input/output error"));
            }
            return method.isDefault()
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : method.invoke(file, arguments);
          };
      return (File)
          Proxy.newProxyInstance(File.class.getClassLoader(), new Class<?>[] {File.class}, handler);
    }

    @Override
    public void replace(String name, byte[] contents) {
      real.replace(name, contents);
    }
  }

  @Test
  void aTailOfZerosIsNoRecord() throws IOException {
    assertKeeps(_ -> true, Arrays.copyOf(whole, whole.length + 4096));
  }

  @Test
  void anotherVersionIsRefusedAndNotCut() {
    assertThrows(
        UncheckedIOException.class, () -> RecordLog.open(disk, "log", "title/2", (_, _) -> {}));
    assertEquals(RECORDS, reopen());
  }
}
