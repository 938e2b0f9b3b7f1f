package org.quorate.tlog;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;

/** An immutable SHA-256 value: a leaf, an inner node or a root. */
public final class Hash {
  /** Bytes in a hash. */
  public static final int SIZE = 32;

  private final byte[] value;

  private Hash(byte[] value) {
    this.value = value;
  }

  /** Takes ownership of an array that nobody else holds. */
  static Hash wrap(byte[] value) {
    if (value.length != SIZE) {
      throw new Malformed("a hash has 32 bytes, not " + value.length);
    }
    return new Hash(value);
  }

  /** Copies exactly 32 bytes. */
  public static Hash of(byte[] bytes) {
    return wrap(bytes.clone());
  }

  /** Copies the 32 bytes at {@code offset}. */
  public static Hash read(byte[] bytes, int offset) {
    if (offset < 0 || offset > bytes.length - SIZE) {
      throw new Malformed("a hash is cut short");
    }
    return new Hash(Arrays.copyOfRange(bytes, offset, offset + SIZE));
  }

  /** Consumes the buffer's next 32 bytes. */
  public static Hash read(ByteBuffer buffer) {
    if (buffer.remaining() < SIZE) {
      throw new Malformed("a hash is cut short");
    }
    byte[] value = new byte[SIZE];
    buffer.get(value);
    return new Hash(value);
  }

  /** The hashes end to end, as in a tile. */
  public static byte[] join(List<Hash> hashes) {
    ByteBuffer out = ByteBuffer.allocate(hashes.size() * SIZE);
    hashes.forEach(hash -> hash.write(out));
    return out.array();
  }

  /** The inverse of {@link #join}. */
  public static List<Hash> split(byte[] bytes) {
    List<Hash> hashes = new ArrayList<>(bytes.length / SIZE);
    for (int at = 0; at < bytes.length; at += SIZE) {
      hashes.add(read(bytes, at));
    }
    return hashes;
  }

  public byte[] bytes() {
    return value.clone();
  }

  /** The value without a copy, for code in this package that only reads it. */
  byte[] shared() {
    return value;
  }

  public void write(byte[] out, int offset) {
    System.arraycopy(value, 0, out, offset, SIZE);
  }

  public void write(ByteBuffer out) {
    out.put(value);
  }

  public String hex() {
    return HexFormat.of().formatHex(value);
  }

  public String base64() {
    return Base64.getEncoder().encodeToString(value);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash hash && Arrays.equals(value, hash.value);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(value);
  }

  @Override
  public String toString() {
    return hex();
  }
}
