package org.quorate.replica.sequencer;

import org.quorate.consensus.Decoder;
import org.quorate.consensus.Encoder;

/**
 * The sender's signature on the tree head of a size.
 *
 * @param asking whether it wants the receiver's latest signature in return
 */
public record HeadVote(long size, byte[] signature, boolean asking) {
  private static final int MAX_SIGNATURE_BYTES = 256;

  void write(Encoder out) {
    out.u64(size).bytes(signature).flag(asking);
  }

  static HeadVote read(Decoder in) {
    return new HeadVote(in.u64(), in.bytes(MAX_SIGNATURE_BYTES), in.flag());
  }
}
