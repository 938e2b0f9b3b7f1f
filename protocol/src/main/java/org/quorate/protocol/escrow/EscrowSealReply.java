package org.quorate.protocol.escrow;

import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.masking.SealReply;

/**
 * The sealer's reply in step 4.
 *
 * @param link z4 and z3
 * @param checkLink zc4 and zc3
 */
public record EscrowSealReply(
    Responses responses, Scalar zc2, LinkScalars link, LinkScalars checkLink, byte[] seal)
    implements SealReply {
  /** {@code escrow} says whether the commit had an escrow slot. */
  public static EscrowSealReply decode(BallotShape shape, boolean escrow, byte[] bytes) {
    return Format.SEAL_REPLY.read(
        bytes,
        in ->
            new EscrowSealReply(
                Responses.read(shape, in),
                FieldCodec.scalar(in),
                LinkScalars.read(shape, escrow, in),
                LinkScalars.read(shape, escrow, in),
                FieldCodec.signature(in)));
  }

  @Override
  public byte[] encode() {
    ByteWriter out = responses.write(Format.SEAL_REPLY.writer()).raw(zc2.encode());
    return checkLink.write(link.write(out)).raw(seal).bytes();
  }
}
