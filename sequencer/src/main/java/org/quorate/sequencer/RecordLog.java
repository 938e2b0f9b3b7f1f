package org.quorate.sequencer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.quorate.consensus.Encoder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of checksummed records. The first is a title that names the format's version, the election
 * and the replica. Opening cuts the file at the first torn or corrupted record, which leaves what
 * an older disk would hold.
 */
final class RecordLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RecordLog.class);

  /** The length, the length's checksum and the body's checksum. */
  private static final int FRAME_BYTES = 12;

  private static final int READ_AHEAD_BYTES = 64 << 10;

  private final Disk.File file;

  private RecordLog(Disk.File file) {
    this.file = file;
  }

  /** Opens the file, hands each whole record and its offset to the reader, and syncs. */
  static RecordLog open(Disk disk, String name, String title, ObjLongConsumer<byte[]> reader) {
    RecordLog log = new RecordLog(disk.open(name));
    try {
      log.replay(name, title.getBytes(StandardCharsets.UTF_8), reader);
      return log;
    } catch (RuntimeException e) {
      log.close();
      throw e;
    }
  }

  /** Replaces a closed file by one with a single record, and opens it. */
  static RecordLog rewrite(Disk disk, String name, String title, byte[] record) {
    byte[] head = frame(title.getBytes(StandardCharsets.UTF_8));
    disk.replace(name, new Encoder().fixed(head).fixed(frame(record)).toBytes());
    return new RecordLog(disk.open(name));
  }

  private void replay(String name, byte[] title, ObjLongConsumer<byte[]> reader) {
    Cursor cursor = cursor(0, file.size());
    byte[] found = cursor.tryNext();
    if (found != null && !Arrays.equals(found, title)) {
      String cause =
          "the sequencer's file '"
              + name
              + "' belongs to another election, replica or version;"
              + " start with the right data folder or an empty one";
      throw new UncheckedIOException(new IOException(cause));
    }
    long offset = cursor.offset;
    for (byte[] record; found != null && (record = cursor.tryNext()) != null; ) {
      reader.accept(record, offset);
      offset = cursor.offset;
    }
    if (offset < file.size()) {
      LOG.warn("Cut {} torn or corrupted bytes from '{}'", file.size() - offset, name);
      file.truncate(offset);
    }
    if (found == null) {
      append(title);
    }
    // What a killed process wrote may be readable and not yet durable.
    file.sync();
  }

  long size() {
    return file.size();
  }

  void append(byte[] record) {
    file.append(frame(record));
  }

  void sync() {
    file.sync();
  }

  /** Reads the records between two offsets. Any thread may, up to an offset already written. */
  Cursor cursor(long from, long to) {
    return new Cursor(from, to);
  }

  @Override
  public void close() {
    file.close();
  }

  private static byte[] frame(byte[] record) {
    ByteBuffer framed = ByteBuffer.allocate(FRAME_BYTES + record.length).putInt(record.length);
    byte[] length = ByteBuffer.allocate(Integer.BYTES).putInt(record.length).array();
    return framed.putInt(checksum(length)).putInt(checksum(record)).put(record).array();
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  /** A buffered reader of records. */
  final class Cursor {
    private final long end;
    private long offset;
    private long bufferedFrom;
    private byte[] buffered = new byte[0];

    private Cursor(long from, long to) {
      offset = from;
      bufferedFrom = from;
      end = to;
    }

    boolean hasNext() {
      return offset < end;
    }

    /** Returns a record that was whole when the file was opened, or written since. */
    byte[] next() {
      byte[] record = tryNext();
      if (record == null) {
        throw new UncheckedIOException(
            new IOException("the sequencer's disk has changed under it; restart it to refetch"));
      }
      return record;
    }

    private byte @Nullable [] tryNext() {
      if (end - offset < FRAME_BYTES) {
        return null;
      }
      byte[] head = read(offset, FRAME_BYTES);
      ByteBuffer frame = ByteBuffer.wrap(head);
      int length = frame.getInt();
      if (frame.getInt() != checksum(Arrays.copyOf(head, Integer.BYTES))
          || length < 0
          || length > end - offset - FRAME_BYTES) {
        return null;
      }
      byte[] record = read(offset + FRAME_BYTES, length);
      if (frame.getInt() != checksum(record)) {
        return null;
      }
      offset += FRAME_BYTES + (long) length;
      return record;
    }

    private byte[] read(long at, int length) {
      if (at + length > bufferedFrom + buffered.length) {
        bufferedFrom = at;
        buffered = file.read(at, (int) Math.min(end - at, Math.max(length, READ_AHEAD_BYTES)));
      }
      int start = (int) (at - bufferedFrom);
      return Arrays.copyOfRange(buffered, start, start + length);
    }
  }
}
