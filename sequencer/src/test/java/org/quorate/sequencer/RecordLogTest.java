package org.quorate.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordLogTest {
  private static final List<String> RECORDS = List.of("first", "", "third and last");

  private final SimDisk disk = new SimDisk();
  private final List<Long> ends = new ArrayList<>();
  private final byte[] whole;

  RecordLogTest() {
    RecordLog log = RecordLog.open(disk, "log", "title/1", (_, _) -> {});
    for (String record : RECORDS) {
      log.append(record.getBytes(StandardCharsets.UTF_8));
      ends.add(log.size());
    }
    whole = disk.open("log").read(0, (int) log.size());
  }

  /** Opens the file, appends a record, and returns what was there before. */
  private List<String> reopen() {
    List<String> read = new ArrayList<>();
    RecordLog.open(
            disk,
            "log",
            "title/1",
            (bytes, _) -> read.add(new String(bytes, StandardCharsets.UTF_8)))
        .append(new byte[] {'x'});
    return read;
  }

  private void assertKeepsRecordsBefore(int offset, byte[] damaged) {
    disk.replace("log", damaged);
    List<String> kept =
        new ArrayList<>(
            RECORDS.subList(0, (int) ends.stream().filter(end -> end <= offset).count()));
    assertEquals(kept, reopen());
    kept.add("x");
    assertEquals(kept, reopen());
  }

  @Test
  void aCutOrAFlippedBitAnywhereKeepsExactlyTheRecordsBeforeIt() {
    for (int offset = 0; offset < whole.length; offset++) {
      assertKeepsRecordsBefore(offset, Arrays.copyOf(whole, offset));
      byte[] flipped = whole.clone();
      flipped[offset] ^= (byte) (1 << (offset % 8));
      assertKeepsRecordsBefore(offset, flipped);
    }
  }

  @Test
  void aTailOfZerosIsNoRecord() {
    assertKeepsRecordsBefore(whole.length, Arrays.copyOf(whole, whole.length + 4096));
  }

  @Test
  void anotherVersionIsRefusedAndNotCut() {
    assertThrows(
        UncheckedIOException.class, () -> RecordLog.open(disk, "log", "title/2", (_, _) -> {}));
    assertEquals(RECORDS, reopen());
  }
}
