package org.quorate.replica.worker;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Checksum;
import org.quorate.consensus.Digest;

/**
 * Reads a file of batches that release 0.2.0 wrote. A record there is the magic {@code QBT1}, the
 * batch's length, a CRC-32C of the rest, the digest and the batch.
 */
final class FirstFormatSegment {
  private static final int MAGIC = 0x51425431;
  private static final int CHECKED_FROM = 12;
  private static final int HEADER_BYTES = CHECKED_FROM + Digest.BYTES;
  private static final int RECORDS_AT_A_TIME = 1024;
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private FirstFormatSegment() {}

  /** Hands over every whole record's digest and batch, as one array, stepping over any damage. */
  static void read(Path path, Consumer<List<byte[]>> found) throws IOException {
    try (FileChannel file = FileChannel.open(path);
        Arena arena = Arena.ofConfined()) {
      MemorySegment all = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
      List<byte[]> records = new ArrayList<>();
      for (long at = 0, handedTo = 0; at + HEADER_BYTES <= all.byteSize(); ) {
        byte[] record = record(all, at);
        at += record == null ? 1 : CHECKED_FROM + record.length;
        if (record != null) {
          records.add(record);
        }
        if (records.size() == RECORDS_AT_A_TIME || at - handedTo > 4L * Batch.MAX_BYTES) {
          found.accept(records);
          records = new ArrayList<>();
          handedTo = at;
        }
      }
      found.accept(records);
    }
  }

  private static byte @Nullable [] record(MemorySegment all, long at) {
    int length = all.get(INT, at + 4);
    if (all.get(INT, at) != MAGIC
        || length <= 0
        || length > Math.min(Batch.MAX_BYTES, all.byteSize() - at - HEADER_BYTES)) {
      return null;
    }
    byte[] record =
        all.asSlice(at + CHECKED_FROM, (long) Digest.BYTES + length).toArray(ValueLayout.JAVA_BYTE);
    return Checksum.of(record) == all.get(INT, at + 8) ? record : null;
  }
}
