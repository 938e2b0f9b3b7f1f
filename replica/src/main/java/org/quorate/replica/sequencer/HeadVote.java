package org.quorate.replica.sequencer;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * The sender's signature on the tree head of a size.
 *
 * @param asking whether it wants the receiver's latest signature in return
 */
public record HeadVote(long size, byte[] signature, boolean asking) {
  private static final int MAX_SIGNATURE_BYTES = 256;

  void write(ByteWriter out) {
    out.u64(size).countedBytes(signature).flag(asking);
  }

  static HeadVote read(ByteReader in) {
    return new HeadVote(in.u64(), in.countedBytes(MAX_SIGNATURE_BYTES), in.flag());
  }
}
