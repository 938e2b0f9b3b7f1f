package org.quorate.base;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Reads what {@link ByteWriter} wrote, from untrusted bytes. It throws only {@link
 * IllegalArgumentException}, gives no negative number, and allocates only for bytes that are there.
 */
public final class ByteReader {
  private static final int FIRST_CAPACITY = 64;

  private final String noun;
  private final byte[] bytes;
  private int at;

  public ByteReader(byte[] bytes) {
    this("message", bytes);
  }

  /** The noun is what error messages call the bytes. */
  public ByteReader(String noun, byte[] bytes) {
    this.noun = noun;
    this.bytes = bytes;
  }

  /** Reads one value that must fill the array. */
  public static <T> T whole(byte[] bytes, Function<ByteReader, T> read) {
    return new ByteReader(bytes).rest(read);
  }

  public static <T> T whole(String noun, byte[] bytes, Function<ByteReader, T> read) {
    return new ByteReader(noun, bytes).rest(read);
  }

  /** Reads one value that must end where the bytes do. */
  public <T> T rest(Function<ByteReader, T> read) {
    T value = read.apply(this);
    if (remaining() != 0) {
      throw malformed(remaining() + " bytes follow its end");
    }
    return value;
  }

  public int remaining() {
    return bytes.length - at;
  }

  /** Reads the one version byte that is known. */
  public void version(int expected) {
    check(u8() == expected, "unknown format version");
  }

  public boolean flag() {
    int value = u8();
    check(value <= 1, "a flag is neither 0 nor 1");
    return value == 1;
  }

  /** Reads one byte as an index into the given values. */
  public <T> T oneOf(List<T> values) {
    int index = u8();
    check(index < values.size(), "unknown kind");
    return values.get(index);
  }

  public int u8() {
    return (int) unsigned(1);
  }

  public int u16() {
    return (int) unsigned(2);
  }

  /** A four-byte number below 2^31. */
  public int u32() {
    long value = unsigned(4);
    check(value <= Integer.MAX_VALUE, "a number is too large");
    return (int) value;
  }

  /** An eight-byte number below 2^63. */
  public long u64() {
    long value = unsigned(8);
    check(value >= 0, "a number is too large");
    return value;
  }

  public byte[] raw(int count) {
    int from = take(count);
    return Arrays.copyOfRange(bytes, from, from + count);
  }

  /** A hash, key or point, not yet decoded. */
  public byte[] bytes32() {
    return raw(32);
  }

  public String text() {
    ByteBuffer encoded = ByteBuffer.wrap(raw(u16()));
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(encoded).toString();
    } catch (CharacterCodingException e) {
      throw malformed("a text is not UTF-8");
    }
  }

  /** A 32-bit length, then the bytes. */
  public byte[] countedBytes(int maxLength) {
    int length = u32();
    check(length <= maxLength, "a field is too long");
    return raw(length);
  }

  /** Exactly this many items. */
  public <T> List<T> list(int count, Function<ByteReader, T> read) {
    List<T> items = new ArrayList<>(Math.min(count, FIRST_CAPACITY));
    for (int i = 0; i < count; i++) {
      items.add(read.apply(this));
    }
    return items;
  }

  /** A 32-bit count, then the items. */
  public <T> List<T> countedList(int maxCount, Function<ByteReader, T> read) {
    int count = u32();
    check(count <= maxCount, "a list is too long");
    return list(count, read);
  }

  /** The exception to throw for a fault in these bytes. */
  public IllegalArgumentException malformed(String cause) {
    return new Malformed("malformed " + noun + ": " + cause);
  }

  private void check(boolean condition, String cause) {
    if (!condition) {
      throw malformed(cause);
    }
  }

  private long unsigned(int width) {
    int from = take(width);
    long value = 0;
    for (int i = 0; i < width; i++) {
      value = value << Byte.SIZE | Byte.toUnsignedLong(bytes[from + i]);
    }
    return value;
  }

  private int take(int count) {
    check(count >= 0 && count <= remaining(), "it ends early");
    at += count;
    return at - count;
  }
}
