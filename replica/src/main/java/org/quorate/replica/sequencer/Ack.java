package org.quorate.replica.sequencer;

import java.util.Arrays;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Signatures;

/**
 * A replica's signature on a batch's digest: it has synced the entries, and checked all but the
 * ballots' proofs. If {@code verified}, it has checked those too.
 */
public record Ack(int replica, boolean verified, byte[] signature) {
  /** Added to the replica's number in an ack that is not verified. */
  private static final int STORED_ONLY = 0x80;

  static final int BYTES = 1 + Signatures.BYTES;

  public Ack {
    Require.that(replica >= 1 && replica <= Membership.MAX_SIZE, "the signer is not a replica");
    Require.that(signature.length == Signatures.BYTES, "a signature has 64 bytes");
  }

  void write(ByteWriter out) {
    out.u8(replica + (verified ? 0 : STORED_ONLY)).raw(signature);
  }

  static Ack read(ByteReader in) {
    int signer = in.u8();
    return new Ack(signer % STORED_ONLY, signer < STORED_ONLY, in.raw(Signatures.BYTES));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Ack that
        && replica == that.replica
        && verified == that.verified
        && Arrays.equals(signature, that.signature);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(signature);
  }
}
