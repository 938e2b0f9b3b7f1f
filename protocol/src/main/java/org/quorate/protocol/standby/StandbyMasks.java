package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.HiddenPart;
import org.quorate.protocol.masking.Mask;

/** The masks, and parts of masks, that only versions 1 and 2 have. */
public final class StandbyMasks {
  private StandbyMasks() {}

  /** A fresh mask's {@link HiddenPart}, which is sigma_j alone. */
  public static Mask hidden(
      Manifest manifest, SessionName name, int authority, byte[] serial, Point shared) {
    ByteWriter input = name.write(Label.SIGMA.begin().raw(manifest.id()));
    Scalar sigma = Hashes.scalar(input.u8(authority).raw(serial).raw(shared.encode()));
    return new Mask(Mask.zero(manifest.parameters().lanes()).values(), sigma);
  }

  /**
   * A standby slot's {@link Pads}.
   *
   * @param shared x_j P_i, which the member computes from her key and X_j
   */
  public static List<Mask> pads(
      byte[] definitionHash, Parameters parameters, int member, int authority, Point shared) {
    ByteWriter input = Label.STANDBY.begin().raw(definitionHash).u32(member).u8(authority);
    return Mask.expand(input.raw(shared.encode()), parameters.lanes(), parameters.pads());
  }

  /** The mask that some pads give at x. A fresh or clear slot's mask counts as one pad. */
  public static Mask at(List<Mask> pads, Scalar x) {
    Mask mask = pads.getLast();
    for (int degree = pads.size() - 2; degree >= 0; degree--) {
      mask = mask.times(x).plus(pads.get(degree));
    }
    return mask;
  }
}
