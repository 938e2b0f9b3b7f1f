package org.quorate.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Reads what {@link Encoder} wrote, from untrusted bytes. Every failure is an {@link
 * IllegalArgumentException}, no number is negative, and nothing is allocated before its bytes are
 * known to be there.
 */
public final class Decoder {
  private final ByteBuffer buffer;

  public Decoder(byte[] bytes) {
    buffer = ByteBuffer.wrap(bytes);
  }

  /** Reads one value that must fill the array. */
  public static <T> T whole(byte[] bytes, Function<Decoder, T> reader) {
    Decoder in = new Decoder(bytes);
    T value = reader.apply(in);
    require(!in.buffer.hasRemaining(), "bytes follow the end of the message");
    return value;
  }

  /** Throws {@link IllegalArgumentException} with the cause unless the condition holds. */
  public static void require(boolean condition, String cause) {
    if (!condition) {
      throw new IllegalArgumentException(cause);
    }
  }

  public void version(int expected) {
    require(u8() == expected, "unknown format version");
  }

  public int u8() {
    return Byte.toUnsignedInt(need(1).get());
  }

  public boolean flag() {
    int value = u8();
    require(value <= 1, "a flag is 0 or 1");
    return value == 1;
  }

  /** Reads one byte as an index into the given values. */
  public <T> T oneOf(List<T> values) {
    int index = u8();
    require(index < values.size(), "unknown kind");
    return values.get(index);
  }

  public int u16() {
    return Short.toUnsignedInt(need(2).getShort());
  }

  public int u32() {
    int value = need(4).getInt();
    require(value >= 0, "a 32-bit number has its top bit set");
    return value;
  }

  public long u64() {
    long value = need(8).getLong();
    require(value >= 0, "a 64-bit number has its top bit set");
    return value;
  }

  public Digest digest() {
    return Digest.of(fixed(Digest.BYTES));
  }

  public byte[] fixed(int length) {
    need(length);
    byte[] value = new byte[length];
    buffer.get(value);
    return value;
  }

  public byte[] bytes(int maxLength) {
    int length = u32();
    require(length <= maxLength, "a field is too long");
    return fixed(length);
  }

  public <T> List<T> list(int maxCount, Function<Decoder, T> element) {
    int count = u32();
    require(count <= maxCount, "a list is too long");
    List<T> values = new ArrayList<>(Math.min(count, 16));
    for (int i = 0; i < count; i++) {
      values.add(element.apply(this));
    }
    return values;
  }

  private ByteBuffer need(int bytes) {
    require(buffer.remaining() >= bytes, "the message is cut short");
    return buffer;
  }
}
