package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.Mask;

/** The masks that only versions 1 and 2 have. */
public final class StandbyMasks {
  private StandbyMasks() {}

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
