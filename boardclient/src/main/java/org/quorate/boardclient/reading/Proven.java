package org.quorate.boardclient.reading;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.quorate.base.Malformed;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Receipt;

/** A log entry with its tlog-proof. It proves nothing until {@link #verify} has passed. */
public record Proven(byte[] entry, byte[] proof) {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 1 + Short.BYTES;

  public Proven {
    if (entry.length > EntryBundle.MAX_ENTRY_BYTES || proof.length > Receipt.MAX_BYTES) {
      throw new Malformed("the entry or its proof is longer than any in a log");
    }
  }

  /** A version byte, the entry's length as 2 big-endian bytes, the entry, and the proof's text. */
  public byte[] encode() {
    return ByteBuffer.allocate(HEADER_BYTES + entry.length + proof.length)
        .put(VERSION)
        .putShort((short) entry.length)
        .put(entry)
        .put(proof)
        .array();
  }

  /** The inverse of {@link #encode}; anything else is an IllegalArgumentException. */
  public static Proven decode(byte[] bytes) {
    if (bytes.length < HEADER_BYTES || bytes[0] != VERSION) {
      throw new Malformed("not a version 1 proven entry");
    }
    int end = HEADER_BYTES + Short.toUnsignedInt(ByteBuffer.wrap(bytes).getShort(1));
    if (end > bytes.length) {
      throw new Malformed("the proven entry is cut short");
    }
    return new Proven(
        Arrays.copyOfRange(bytes, HEADER_BYTES, end), Arrays.copyOfRange(bytes, end, bytes.length));
  }

  /**
   * Checks that the entry is under a certified head.
   *
   * @throws IllegalArgumentException if the proof does not show it
   */
  public Receipt verify(Policy policy) {
    return Receipt.verify(proof, entry, policy);
  }
}
