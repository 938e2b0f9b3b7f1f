package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.consensus.Block;

/** A block's payload: a version and a list of whole certificates, or no bytes at all for none. */
public final class Payload {
  /** The room for certificates in one block, in bytes. */
  static final int ROOM = Block.MAX_PAYLOAD_BYTES - 1 - Integer.BYTES;

  private static final int VERSION = 3;

  /** Release 0.4.0 wrote the same list, and its size had no bearing on where a stretch ends. */
  private static final int SECOND_VERSION = 2;

  private Payload() {}

  public static byte[] encode(List<Certificate> certificates) {
    return certificates.isEmpty()
        ? new byte[0]
        : new ByteWriter().u8(VERSION).countedList(certificates, Certificate::write).bytes();
  }

  /**
   * Releases up to 0.3.0 wrote the list alone, which starts with a zero, and set no limit on
   * revocations. Their committed blocks keep that meaning.
   */
  static boolean isFirstVersion(byte[] payload) {
    return payload.length > 0 && payload[0] == 0;
  }

  /** No replica votes for a new block of an earlier version. */
  static boolean isCurrent(byte[] payload) {
    return payload.length == 0 || payload[0] == VERSION;
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static List<Certificate> decode(byte[] payload) {
    return payload.length == 0
        ? List.of()
        : ByteReader.whole(
            payload,
            in -> {
              if (!isFirstVersion(payload)) {
                in.version(payload[0] == SECOND_VERSION ? SECOND_VERSION : VERSION);
              }
              return in.countedList(Integer.MAX_VALUE, Certificate::read);
            });
  }
}
