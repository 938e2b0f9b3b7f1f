package org.quorate.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.quorate.group.Scalar;
import org.quorate.tlog.TreeHead;

/** Builds the specification's encodings: big-endian integers, raw fields, length-prefixed text. */
final class Writer {
  private byte[] buffer;
  private int size;

  Writer() {
    this(192);
  }

  Writer(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  /** Starts a format: the version, then the byte that tells it from every other format. */
  static Writer of(Format format) {
    return of(format, Format.VERSION);
  }

  static Writer of(Format format, int version) {
    return new Writer(format.typicalBytes()).u8(version).u8(format.tag());
  }

  Writer u8(int value) {
    return unsigned(value, 1);
  }

  Writer u16(int value) {
    return unsigned(value, 2);
  }

  Writer u32(long value) {
    return unsigned(value, 4);
  }

  Writer u64(long value) {
    return unsigned(value, 8);
  }

  Writer raw(byte[] bytes) {
    int at = reserve(bytes.length);
    System.arraycopy(bytes, 0, buffer, at, bytes.length);
    return this;
  }

  Writer raw(List<byte[]> fields) {
    fields.forEach(this::raw);
    return this;
  }

  Writer text(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return u16(bytes.length).raw(bytes);
  }

  Writer head(TreeHead head) {
    return u64(head.size()).raw(head.root().bytes());
  }

  Writer scalar(Scalar scalar) {
    int at = reserve(Scalar.BYTES);
    scalar.encode(buffer, at);
    return this;
  }

  Writer scalars(List<Scalar> scalars) {
    scalars.forEach(this::scalar);
    return this;
  }

  byte[] bytes() {
    return Arrays.copyOf(buffer, size);
  }

  private Writer unsigned(long value, int width) {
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
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, size + count));
    }
    size += count;
    return size - count;
  }
}
