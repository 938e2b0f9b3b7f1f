package org.quorate.protocol;

import java.util.List;
import org.quorate.group.Scalar;

/**
 * An authority's reply in step 2. The signature covers the serial and the commitment, and never the
 * mask or rho. It must not be cached: a second copy would confirm a receipt.
 */
public record MaskReply(
    byte[] serial, List<Scalar> mask, Scalar rho, byte[] commitment, byte[] signature) {
  public static MaskReply decode(Parameters parameters, byte[] bytes) {
    return Reader.whole(
        Format.MASK_REPLY,
        bytes,
        in ->
            new MaskReply(
                in.raw(Sizes.SERIAL),
                in.scalars(parameters.lanes()),
                in.scalar(),
                in.bytes32(),
                in.signature()));
  }

  public byte[] encode() {
    Writer out = Writer.of(Format.MASK_REPLY).raw(serial).scalars(mask).scalar(rho);
    return out.raw(commitment).raw(signature).bytes();
  }

  Slot slot() {
    return Slot.fresh(serial, commitment, signature);
  }
}
