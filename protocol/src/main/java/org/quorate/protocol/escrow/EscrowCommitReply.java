package org.quorate.protocol.escrow;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.masking.CommitReply;

/**
 * The sealer's reply in step 3, if the residue was right.
 *
 * @param shares the ballot's
 * @param first X, Y and Z
 * @param o the pair O'; empty if no slot is in escrow
 * @param checkLink a pair, likewise
 */
public record EscrowCommitReply(
    Shares shares, List<byte[]> first, byte[] checkCom, List<byte[]> o, List<byte[]> checkLink)
    implements CommitReply {
  /** Reads this reply, or a mismatch, to a commit with so many escrow slots. */
  public static CommitReply decode(BallotShape shape, int escrowSlots, byte[] bytes) {
    return CommitReply.decode(
        bytes,
        in ->
            new EscrowCommitReply(
                Shares.read(shape, escrowSlots, in),
                in.list(EscrowBallot.FIRST_POINTS, ByteReader::bytes32),
                in.bytes32(),
                EscrowProof.readPair(escrowSlots > 0, in),
                EscrowProof.readPair(escrowSlots > 0, in)));
  }

  @Override
  public byte[] encode() {
    ByteWriter out = shares.write(CommitReply.accepted());
    return out.raw(first).raw(checkCom).raw(o).raw(checkLink).bytes();
  }
}
