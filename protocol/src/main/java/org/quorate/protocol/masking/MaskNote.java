package org.quorate.protocol.masking;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.AuthoritySet;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Sizes;

/**
 * All that an authority tells a voter in step 2.
 *
 * @param silent the authorities from which this one gets no good masks
 * @param mask an encoded {@link MaskReply}
 */
public record MaskNote(List<Integer> silent, byte[] mask) {

  public static MaskNote decode(Parameters parameters, byte[] bytes) {
    return ByteReader.whole(
        "note",
        bytes,
        in -> new MaskNote(AuthoritySet.read(parameters, in), in.raw(in.remaining())));
  }

  static int maxBytes(Parameters parameters) {
    int scalars = (parameters.lanes() + 1) * Sizes.SCALAR;
    int mask = Sizes.HEADER + Sizes.SERIAL + scalars + Sizes.POINT + Sizes.SIGNATURE;
    return 1 + parameters.authorities() + mask;
  }

  public byte[] encode() {
    return AuthoritySet.write(new ByteWriter(256), silent).raw(mask).bytes();
  }
}
