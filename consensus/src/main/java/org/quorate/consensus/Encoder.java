package org.quorate.consensus;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Writes big-endian fields to a growing array. {@link Decoder} reads them back. */
public final class Encoder {
  private ByteBuffer buffer = ByteBuffer.allocate(192);

  public Encoder u8(int value) {
    room(1).put((byte) value);
    return this;
  }

  public Encoder flag(boolean value) {
    return u8(value ? 1 : 0);
  }

  public Encoder u16(int value) {
    room(2).putShort((short) value);
    return this;
  }

  public Encoder u32(int value) {
    room(4).putInt(value);
    return this;
  }

  public Encoder u64(long value) {
    room(8).putLong(value);
    return this;
  }

  public Encoder digest(Digest value) {
    return fixed(value.bytes());
  }

  /** Writes bytes whose length the reader knows. */
  public Encoder fixed(byte[] value) {
    room(value.length).put(value);
    return this;
  }

  /** Writes a 32-bit length and the bytes. */
  public Encoder bytes(byte[] value) {
    return u32(value.length).fixed(value);
  }

  /** Writes a 32-bit count and the elements. */
  public <T> Encoder list(List<T> values, BiConsumer<T, Encoder> element) {
    u32(values.size());
    for (T value : values) {
      element.accept(value, this);
    }
    return this;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  private ByteBuffer room(int bytes) {
    if (buffer.remaining() < bytes) {
      int capacity = Math.max(2 * buffer.capacity(), buffer.position() + bytes + 256);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
