package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.consensus.Decoder;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Encoder;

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
    STRETCHES
  }

  private static final List<Kind> BY_CODE = List.of(Kind.values());

  public StretchMessage {
    Decoder.require(first <= MAX_NUMBER && count <= MAX_COUNT, "the range is too large");
    Decoder.require(
        kind != Kind.DIGESTS || parts.stream().allMatch(part -> part.length == Digest.BYTES),
        "a digest has 32 bytes");
  }

  public byte[] encode() {
    Encoder out = new Encoder().u8(VERSION).u8(BY_CODE.indexOf(kind)).u32(first).u16(count);
    return out.list(parts, (part, to) -> to.bytes(part)).toBytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static StretchMessage decode(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in -> {
          in.version(VERSION);
          return new StretchMessage(
              in.oneOf(BY_CODE),
              in.u32(),
              in.u16(),
              in.list(MAX_COUNT, from -> from.bytes(Sequencer.MAX_MESSAGE_BYTES)));
        });
  }
}
