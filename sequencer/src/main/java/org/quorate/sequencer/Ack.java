package org.quorate.sequencer;

import java.util.Arrays;
import org.quorate.consensus.Decoder;
import org.quorate.consensus.Encoder;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Signatures;

/** A replica's signature on a batch's digest: it has checked the entries and synced them. */
public record Ack(int replica, byte[] signature) {
  static final int BYTES = 1 + Signatures.BYTES;

  public Ack {
    Decoder.require(replica >= 1 && replica <= Membership.MAX_SIZE, "the signer is not a replica");
    Decoder.require(signature.length == Signatures.BYTES, "a signature has 64 bytes");
  }

  void write(Encoder out) {
    out.u8(replica).fixed(signature);
  }

  static Ack read(Decoder in) {
    return new Ack(in.u8(), in.fixed(Signatures.BYTES));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Ack that
        && replica == that.replica
        && Arrays.equals(signature, that.signature);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(signature);
  }
}
