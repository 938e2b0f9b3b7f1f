package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Signatures;

/**
 * A question or an answer about {@link Stretch}es. An answer ends at the first that is lacking.
 *
 * @param first the number of the first stretch
 * @param count how many are asked for; 0 in an answer
 */
public record StretchMessage(Kind kind, int first, int count, List<byte[]> parts) {
  static final int MAX_COUNT = 256;

  private static final int VERSION = 1;
  private static final int MAX_NUMBER = 1 << 30;

  /** What the message asks for, or what its parts are. */
  public enum Kind {
    ASK_DIGESTS,
    DIGESTS,
    ASK_STRETCHES,
    STRETCHES,
    /** Its one part is the round of a block that may be damaged everywhere. */
    ASK_BLOCK_REMAINS,
    BLOCK_REMAINS,
    /** For a signature on the digests of the stretches before {@code first}, or of fewer. */
    ASK_SIGNATURE,
    SIGNATURE,
    ASK_SEAL,
    /** A {@link StretchSeal}, and as one more part its digests from {@code first} on. */
    SEAL
  }

  private static final List<Kind> BY_CODE = List.of(Kind.values());

  public StretchMessage {
    Require.that(first <= MAX_NUMBER && count <= MAX_COUNT, "the range is too large");
    Require.that(
        kind != Kind.DIGESTS || parts.stream().allMatch(part -> part.length == Digest.BYTES),
        "a digest has 32 bytes");
    Require.that(
        kind != Kind.ASK_BLOCK_REMAINS || (parts.size() == 1 && parts.get(0).length == Long.BYTES),
        "a block is named by its round");
    Require.that(
        kind != Kind.SIGNATURE || (parts.size() == 1 && parts.get(0).length == Signatures.BYTES),
        "a signature has 64 bytes");
    Require.that(kind != Kind.SEAL || parts.size() == 2, "a seal comes with its digests");
  }

  /** Tells, without decoding them, whether these bytes are a message of that kind. */
  public static boolean isOf(Kind kind, byte[] message) {
    return message.length > 1 && message[1] == BY_CODE.indexOf(kind);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().u8(VERSION).u8(BY_CODE.indexOf(kind)).u32(first).u16(count);
    return out.countedList(parts, (part, to) -> to.countedBytes(part)).bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static StretchMessage decode(byte[] bytes) {
    return ByteReader.whole(
        bytes,
        in -> {
          in.version(VERSION);
          return new StretchMessage(
              in.oneOf(BY_CODE),
              in.u32(),
              in.u16(),
              in.countedList(MAX_COUNT, from -> from.countedBytes(Sequencer.MAX_MESSAGE_BYTES)));
        });
  }
}
