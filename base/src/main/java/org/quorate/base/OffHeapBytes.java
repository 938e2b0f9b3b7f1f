package org.quorate.base;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Bytes that only grow, in native memory that lives as long as its arena. One thread appends, and
 * any may read what {@link #size} counts.
 */
public final class OffHeapBytes {
  private static final int CHUNK = 1 << 18;

  private final Arena arena;
  private final List<MemorySegment> chunks = new CopyOnWriteArrayList<>();
  private volatile long size;

  public OffHeapBytes(Arena arena) {
    this.arena = arena;
  }

  public long size() {
    return size;
  }

  public void append(byte[] bytes) {
    long start = size;
    while (start + bytes.length > (long) chunks.size() * CHUNK) {
      chunks.add(arena.allocate(CHUNK));
    }
    for (int done = 0; done < bytes.length; ) {
      long at = start + done;
      int length = inOneChunk(at, bytes.length - done);
      MemorySegment.copy(bytes, done, chunk(at), JAVA_BYTE, at % CHUNK, length);
      done += length;
    }
    size = start + bytes.length;
  }

  public byte[] read(long start, int count) {
    Objects.checkFromIndexSize(start, count, size);
    byte[] bytes = new byte[count];
    for (int done = 0; done < count; ) {
      long at = start + done;
      int length = inOneChunk(at, count - done);
      MemorySegment.copy(chunk(at), JAVA_BYTE, at % CHUNK, bytes, done, length);
      done += length;
    }
    return bytes;
  }

  private MemorySegment chunk(long at) {
    return chunks.get((int) (at / CHUNK));
  }

  private static int inOneChunk(long at, int wanted) {
    return (int) Math.min(wanted, CHUNK - at % CHUNK);
  }
}
