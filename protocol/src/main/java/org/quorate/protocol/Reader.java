package org.quorate.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.quorate.group.Scalar;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * Reads untrusted bytes. It throws only {@link IllegalArgumentException}, and allocates only for
 * bytes that are there.
 */
final class Reader {
  private final byte[] bytes;
  private final String noun;
  private int at;

  private Reader(byte[] bytes, String noun) {
    this.bytes = bytes;
    this.noun = noun;
  }

  /** Starts on a format, having checked its version and tag. */
  static Reader of(Format format, byte[] bytes) {
    Reader in = new Reader(bytes, format.noun());
    int version = in.u8();
    if (version < Format.VERSION || version > format.latestVersion()) {
      throw in.malformed(
          "its version is %d, and this program reads none later than version %d"
              .formatted(version, format.latestVersion()));
    }
    if (in.u8() != format.tag()) {
      throw in.malformed("these bytes are of another kind");
    }
    return in;
  }

  /** Reads exactly one value of a format. */
  static <T> T whole(Format format, byte[] bytes, Function<Reader, T> read) {
    return of(format, bytes).rest(read);
  }

  /** Reads exactly one value from a field of a larger format, which has no header of its own. */
  static <T> T field(String noun, byte[] bytes, Function<Reader, T> read) {
    return new Reader(bytes, noun).rest(read);
  }

  private <T> T rest(Function<Reader, T> read) {
    T value = read.apply(this);
    if (remaining() != 0) {
      throw malformed(remaining() + " bytes follow its end");
    }
    return value;
  }

  /** The version in the header, for a reader that began with one. */
  int version() {
    return Byte.toUnsignedInt(bytes[0]);
  }

  int remaining() {
    return bytes.length - at;
  }

  boolean flag() {
    int value = u8();
    if (value > 1) {
      throw malformed("a flag is neither 0 nor 1");
    }
    return value == 1;
  }

  int u8() {
    return (int) unsigned(1);
  }

  int u16() {
    return (int) unsigned(2);
  }

  /** A four-byte number below 2^31. */
  int u32() {
    long value = unsigned(4);
    if (value > Integer.MAX_VALUE) {
      throw malformed("a number is too large");
    }
    return (int) value;
  }

  /** An eight-byte number below 2^63. */
  long u64() {
    long value = unsigned(8);
    if (value < 0) {
      throw malformed("a number is too large");
    }
    return value;
  }

  /** Milliseconds since 1970, up to the end of the year 9999. */
  Instant instant() {
    Instant instant = Instant.ofEpochMilli(u64());
    if (instant.isAfter(DefinitionRules.LATEST)) {
      throw malformed("a time is past the year 9999");
    }
    return instant;
  }

  /** The size and root of a log, which holds at least its manifest. */
  TreeHead head() {
    long size = u64();
    if (size == 0) {
      throw malformed("it names an empty log");
    }
    return new TreeHead(size, Hash.of(bytes32()));
  }

  byte[] raw(int count) {
    int from = take(count);
    return Arrays.copyOfRange(bytes, from, from + count);
  }

  /** A point, hash or key. Whether a point is canonical is found when it is decoded, in a batch. */
  byte[] bytes32() {
    return raw(Sizes.POINT);
  }

  byte[] signature() {
    return raw(Sizes.SIGNATURE);
  }

  String text() {
    ByteBuffer encoded = ByteBuffer.wrap(raw(u16()));
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(encoded).toString();
    } catch (CharacterCodingException e) {
      throw malformed("a text is not UTF-8");
    }
  }

  Scalar scalar() {
    int from = take(Scalar.BYTES);
    try {
      return Scalar.decode(bytes, from);
    } catch (IllegalArgumentException e) {
      throw malformed("a scalar is not canonical");
    }
  }

  List<Scalar> scalars(int count) {
    return list(count, Reader::scalar);
  }

  <T> List<T> list(int count, Function<Reader, T> read) {
    List<T> items = new ArrayList<>(Math.min(count, remaining()));
    for (int i = 0; i < count; i++) {
      items.add(read.apply(this));
    }
    return items;
  }

  IllegalArgumentException malformed(String cause) {
    return new IllegalArgumentException("malformed " + noun + ": " + cause);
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
    if (count < 0 || count > remaining()) {
      throw malformed("it ends early");
    }
    at += count;
    return at - count;
  }
}
