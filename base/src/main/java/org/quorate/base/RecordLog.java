package org.quorate.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of checksummed records. The first is a title that names the format's version and the
 * owner. Damage costs only the records that it touches: reading steps over it, and {@link #remains}
 * gives what is left of them. One thread writes; any may read.
 */
public final class RecordLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RecordLog.class);

  /** The length, the length's checksum and the body's checksum. */
  public static final int FRAME_BYTES = 12;

  private static final int READ_AHEAD_BYTES = 64 << 10;
  private static final Duration BEFORE_REREADING = Duration.ofSeconds(1);

  private final Disk.File file;

  /** Where each known run of bytes that are in no whole record begins, and where it ends. */
  private final NavigableMap<Long, Long> gaps = new ConcurrentSkipListMap<>();

  private volatile boolean closed;

  private RecordLog(Disk.File file) {
    this.file = file;
  }

  /**
   * Opens or creates the file, hands each whole record and its offset to the reader, and syncs. A
   * tail in which no record is whole is cut off, so that more can be appended.
   */
  public static RecordLog open(
      Disk disk, String name, String title, ObjLongConsumer<byte[]> reader) {
    return open(disk, name, title, reader, _ -> {});
  }

  /** The same for a file whose tail may be a damaged record that matters. It is saved first. */
  public static RecordLog open(
      Disk disk,
      String name,
      String title,
      ObjLongConsumer<byte[]> reader,
      Consumer<byte[]> saveTail) {
    return prepare(
        disk.open(name),
        log -> {
          long wholeThrough = log.replay(name, title, reader);
          log.cutTail(name, wholeThrough, saveTail);
          if (wholeThrough == 0) {
            log.append(title.getBytes(UTF_8));
          }
        });
  }

  /** The same for a file that is never written again. Its tail stays, among the remains. */
  public static RecordLog openFinished(
      Disk disk, String name, String title, ObjLongConsumer<byte[]> reader) {
    return prepare(disk.open(name), log -> log.replay(name, title, reader));
  }

  private static RecordLog prepare(Disk.File file, Consumer<RecordLog> steps) {
    RecordLog log = new RecordLog(file);
    try {
      steps.accept(log);
      // What a killed process wrote may be readable and not yet durable.
      file.sync();
      return log;
    } catch (RuntimeException e) {
      log.close();
      throw e;
    }
  }

  /** Replaces a file by one with these records, and opens it. A crash leaves the old or the new. */
  public static RecordLog rewrite(Disk disk, String name, String title, List<byte[]> records) {
    List<byte[]> all = new ArrayList<>(List.of(title.getBytes(UTF_8)));
    all.addAll(records);
    disk.replace(name, frames(all));
    return new RecordLog(disk.open(name));
  }

  /** Returns the end of the last whole record. */
  private long replay(String name, String title, ObjLongConsumer<byte[]> reader) {
    Cursor cursor = cursor(0);
    long wholeThrough = 0;
    for (byte[] record; (record = cursor.next()) != null; wholeThrough = cursor.offset) {
      if (cursor.start > 0) {
        reader.accept(record, cursor.start);
      } else if (!Arrays.equals(record, title.getBytes(UTF_8))) {
        throw new UncheckedIOException(
            new IOException(
                "the file '%s' belongs to another election, replica or version;".formatted(name)
                    + " start with the right data folder or an empty one"));
      }
    }
    if (gaps.lowerKey(wholeThrough) != null) {
      LOG.warn("'{}' is damaged. Every whole record in it is kept.", name);
    }
    return wholeThrough;
  }

  private void cutTail(String name, long from, Consumer<byte[]> saveTail) {
    if (from < size()) {
      saveTail.accept(readTail(from, Math.toIntExact(size() - from)));
      LOG.warn("Cut a torn tail of {} bytes from '{}'", size() - from, name);
      file.truncate(from);
      gaps.remove(from);
    }
  }

  /** A tail that cannot be read just now may be whole, so it is given up only if it stays so. */
  private byte[] readTail(long from, int length) {
    try {
      return file.read(from, length);
    } catch (UncheckedIOException failure) {
      LockSupport.parkNanos(BEFORE_REREADING.toNanos());
      try {
        file.read(from, length);
      } catch (UncheckedIOException again) {
        return file.readWhatIsLeft(from, length);
      }
      throw failure;
    }
  }

  public long size() {
    return file.size();
  }

  /** Returns the record's offset. It is durable after {@link #sync}. */
  public long append(byte[] record) {
    return append(List.of(record))[0];
  }

  /** Appends records with one write, and returns their offsets. */
  public long[] append(List<byte[]> records) {
    long[] offsets = new long[records.size()];
    long offset = file.size();
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = offset;
      offset += FRAME_BYTES + (long) records.get(i).length;
    }
    file.append(frames(records));
    return offsets;
  }

  public void sync() {
    file.sync();
  }

  /** Returns the record at an offset, or null if it is no longer whole or cannot be read. */
  public byte @Nullable [] read(long offset) {
    byte[] record = new Cursor(offset, 0).record();
    if (record == null) {
      var _ = cursor(offset).next(); // It notes the gap.
    }
    return record;
  }

  /** Returns what now stands where a record of this length was written, or null if nothing does. */
  public byte @Nullable [] readUnchecked(long offset, int length) {
    return offset + FRAME_BYTES + length <= size()
        ? file.readWhatIsLeft(offset + FRAME_BYTES, length)
        : null;
  }

  /** The bytes of each damaged place that opening, reading or {@link #scrub} has met. */
  public List<byte[]> remains() {
    List<byte[]> remains = new ArrayList<>();
    gaps.forEach((from, to) -> remains.add(file.readWhatIsLeft(from, Math.toIntExact(to - from))));
    return remains;
  }

  /** Reads the records from an offset to the file's present end. */
  public Cursor cursor(long from) {
    return new Cursor(from, READ_AHEAD_BYTES);
  }

  /** Reads the whole file again, and notes any damage. */
  public void scrub() {
    Cursor cursor = cursor(0);
    while (cursor.next() != null) {
      // The cursor notes each gap.
    }
  }

  /** Tells whether there are any {@link #remains}. */
  public boolean isDamaged() {
    return !gaps.isEmpty();
  }

  @Override
  public void close() {
    closed = true;
    file.close();
  }

  private static byte[] frames(List<byte[]> records) {
    int bytes = 0;
    for (byte[] record : records) {
      bytes = Math.addExact(bytes, FRAME_BYTES + record.length);
    }
    ByteBuffer out = ByteBuffer.allocate(bytes);
    for (byte[] record : records) {
      out.putInt(record.length).putInt(checksum(record.length)).putInt(Checksum.of(record));
      out.put(record);
    }
    return out.array();
  }

  private static int checksum(int length) {
    return Checksum.of(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
  }

  /** A buffered reader of records, for one thread. */
  public final class Cursor {
    private final long end = file.size();
    private final int readAhead;
    private long start;
    private boolean passedDamage;
    private long offset;
    private long bufferedFrom;
    private byte[] buffered = new byte[0];

    private Cursor(long from, int readAhead) {
      this.readAhead = readAhead;
      offset = from;
      bufferedFrom = from;
    }

    /** Returns the next whole record, past any damage, or null at the end. */
    public byte @Nullable [] next() {
      long from = offset;
      byte[] record = record();
      while (record == null && end - offset >= FRAME_BYTES && !closed) {
        // A sound length steps over a bad body, in which anything may look like a record.
        int length = length();
        offset += length < 0 ? 1 : FRAME_BYTES + (long) length;
        record = record();
      }
      long to = record == null ? end : start;
      if (from < to && !closed) {
        passedDamage = true;
        gaps.put(from, to);
      }
      offset = record == null ? end : offset;
      return record;
    }

    /** The offset of the record that {@link #next} returned last. */
    public long start() {
      return start;
    }

    /** Tells whether {@link #next} has stepped over anything. */
    public boolean passedDamage() {
      return passedDamage;
    }

    /** Takes the record that starts right here, if it is whole. */
    private byte @Nullable [] record() {
      int length = end - offset < FRAME_BYTES ? -1 : length();
      if (length < 0 || length > end - offset - FRAME_BYTES) {
        return null;
      }
      ByteBuffer frame = ByteBuffer.wrap(read(offset + 2L * Integer.BYTES, Integer.BYTES));
      byte[] record = read(offset + FRAME_BYTES, length);
      if (frame.getInt() != Checksum.of(record)) {
        return null;
      }
      start = offset;
      offset += FRAME_BYTES + (long) length;
      return record;
    }

    private int length() {
      ByteBuffer frame = ByteBuffer.wrap(read(offset, FRAME_BYTES));
      int length = frame.getInt();
      return frame.getInt() == checksum(length) ? length : -1;
    }

    private byte[] read(long at, int length) {
      if (at < bufferedFrom || at + length > bufferedFrom + buffered.length) {
        if (length > Math.max(readAhead, FRAME_BYTES)) {
          return file.readWhatIsLeft(at, length);
        }
        bufferedFrom = at;
        buffered = file.readWhatIsLeft(at, (int) Math.min(end - at, Math.max(length, readAhead)));
      }
      int from = (int) (at - bufferedFrom);
      return Arrays.copyOfRange(buffered, from, from + length);
    }
  }
}
