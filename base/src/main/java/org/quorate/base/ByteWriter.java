package org.quorate.base;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Writes unsigned big-endian numbers, bytes and text to a growing array, for {@link ByteReader}. A
 * number that does not fit its field is an {@link IllegalArgumentException}.
 */
public final class ByteWriter {
  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(192);
  }

  public ByteWriter(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  public ByteWriter flag(boolean value) {
    return u8(value ? 1 : 0);
  }

  public ByteWriter u8(int value) {
    return unsigned(value, 1);
  }

  public ByteWriter u16(int value) {
    return unsigned(value, 2);
  }

  public ByteWriter u32(long value) {
    return unsigned(value, 4);
  }

  public ByteWriter u64(long value) {
    return unsigned(value, 8);
  }

  /** Bytes whose length the reader knows. */
  public ByteWriter raw(byte[] bytes) {
    int at = reserve(bytes.length);
    System.arraycopy(bytes, 0, buffer, at, bytes.length);
    return this;
  }

  public ByteWriter raw(List<byte[]> fields) {
    fields.forEach(this::raw);
    return this;
  }

  /** A 16-bit length, then UTF-8. */
  public ByteWriter text(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return u16(bytes.length).raw(bytes);
  }

  /** A 32-bit length, then the bytes. */
  public ByteWriter countedBytes(byte[] bytes) {
    return u32(bytes.length).raw(bytes);
  }

  /** A 32-bit count, then the items. */
  public <T> ByteWriter countedList(List<T> items, BiConsumer<T, ByteWriter> write) {
    u32(items.size());
    for (T item : items) {
      write.accept(item, this);
    }
    return this;
  }

  /** A copy of all that has been written. */
  public byte[] bytes() {
    return Arrays.copyOf(buffer, size);
  }

  private ByteWriter unsigned(long value, int width) {
    if (value < 0 || (width < Long.BYTES && value >>> (Byte.SIZE * width) != 0)) {
      throw new IllegalArgumentException(value + " does not fit in " + width + " bytes");
    }
    int at = reserve(width);
    for (int i = 0; i < width; i++) {
      buffer[at + i] = (byte) (value >>> (Byte.SIZE * (width - 1 - i)));
    }
    return this;
  }

  private int reserve(int count) {
    if (size + count > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, size + count + 256));
    }
    size += count;
    return size - count;
  }
}
