package org.quorate.protocol.standby;

import org.quorate.protocol.masking.CommitReply;

/** The sealer's reply in step 3 if the residues matched: the re-randomised first move, and N. */
public record StandbyCommitReply(FirstMove first, byte[] n) implements CommitReply {
  /** Reads this reply, or a mismatch. */
  public static CommitReply decode(byte[] bytes) {
    return CommitReply.decode(
        bytes, in -> new StandbyCommitReply(FirstMove.read(in), in.bytes32()));
  }

  @Override
  public byte[] encode() {
    return CommitReply.accepted().raw(first.points()).raw(n).bytes();
  }
}
