package org.quorate.protocol;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * All that an authority tells a voter in step 2.
 *
 * @param pass lets her open a session at this authority during the grace period
 * @param silent the authorities that this one finds silent or far too slow
 * @param mask an encoded {@link MaskReply}
 */
public record MaskNote(byte[] pass, List<Integer> silent, byte[] mask) {
  static final int PASS_BYTES = 24;

  /** Zeros. Never write to it. */
  @SuppressWarnings("MutablePublicArray")
  public static final byte[] NO_PASS = new byte[PASS_BYTES];

  /** A note with nothing to say but the mask. */
  public static MaskNote of(MaskReply mask) {
    return new MaskNote(NO_PASS, List.of(), mask.encode());
  }

  public static MaskNote decode(Parameters parameters, byte[] bytes) {
    return ByteReader.whole(
        "note",
        bytes,
        in ->
            new MaskNote(
                in.raw(PASS_BYTES), AuthoritySet.read(parameters, in), in.raw(in.remaining())));
  }

  static int maxBytes(Parameters parameters) {
    int scalars = (parameters.lanes() + 1) * Sizes.SCALAR;
    int mask = Sizes.HEADER + Sizes.SERIAL + scalars + Sizes.POINT + Sizes.SIGNATURE;
    return PASS_BYTES + 1 + parameters.authorities() + mask;
  }

  public byte[] encode() {
    return AuthoritySet.write(new ByteWriter(256).raw(pass), silent).raw(mask).bytes();
  }
}
