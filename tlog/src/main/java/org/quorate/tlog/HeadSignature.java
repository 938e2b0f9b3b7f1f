package org.quorate.tlog;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;

/** What one replica contributes to a certified head: its log signature and its cosignature. */
public final class HeadSignature {
  private static final byte VERSION = 1;
  private static final int LOG_AT = 1 + Short.BYTES;
  private static final int COSIGNATURE_AT = LOG_AT + 64;

  /**
   * A version byte, the replica (2 bytes), the log signature (64), a time (8), a signature (64).
   */
  public static final int BYTES = COSIGNATURE_AT + Long.BYTES + 64;

  /** The last second of the year 9999. Every date library holds the times from 1 to this. */
  static final long LATEST_TIME = 253_402_300_799L;

  private final byte[] encoded;

  private HeadSignature(byte[] encoded) {
    this.encoded = encoded;
  }

  static HeadSignature of(int replica, byte[] logSignature, long unixSeconds, byte[] cosignature) {
    return new HeadSignature(
        ByteBuffer.allocate(BYTES)
            .put(VERSION)
            .putShort((short) replica)
            .put(logSignature)
            .putLong(unixSeconds)
            .put(cosignature)
            .array());
  }

  /** Checks the form only; {@link Policy#check} checks the signatures. */
  public static HeadSignature decode(byte[] bytes) {
    if (bytes.length != BYTES || bytes[0] != VERSION) {
      throw new Malformed("not a version 1 head signature");
    }
    return new HeadSignature(bytes.clone());
  }

  public byte[] encode() {
    return encoded.clone();
  }

  /** The replica that claims to have signed, from 1. */
  public int replica() {
    return Short.toUnsignedInt(ByteBuffer.wrap(encoded).getShort(1));
  }

  long time() {
    return ByteBuffer.wrap(encoded).getLong(COSIGNATURE_AT);
  }

  byte[] logSignature() {
    return Arrays.copyOfRange(encoded, LOG_AT, COSIGNATURE_AT);
  }

  /** The time and the signature, as a note carries them. */
  byte[] cosignature() {
    return Arrays.copyOfRange(encoded, COSIGNATURE_AT, BYTES);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HeadSignature that && Arrays.equals(encoded, that.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return "HeadSignature[replica " + replica() + "]";
  }
}
