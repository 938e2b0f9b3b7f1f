package org.quorate.protocol.masking;

import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Sizes;

/**
 * An authority's reply in step 2. The signature covers the serial and the commitment, and never the
 * mask or rho. It must not be cached: a second copy would confirm a receipt.
 */
public record MaskReply(
    byte[] serial, List<Scalar> mask, Scalar rho, byte[] commitment, byte[] signature) {
  public static MaskReply decode(BallotShape shape, byte[] bytes) {
    return Format.MASK_REPLY.read(
        bytes,
        in ->
            new MaskReply(
                in.raw(Sizes.SERIAL),
                FieldCodec.scalars(in, shape.lanes()),
                FieldCodec.scalar(in),
                in.bytes32(),
                FieldCodec.signature(in)));
  }

  public byte[] encode() {
    ByteWriter out =
        Format.MASK_REPLY.writer().raw(serial).raw(FieldCodec.encode(mask)).raw(rho.encode());
    return out.raw(commitment).raw(signature).bytes();
  }

  public FreshSlot slot() {
    return new FreshSlot(serial, commitment, signature);
  }
}
