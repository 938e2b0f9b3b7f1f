package org.quorate.protocol.masking;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Pads;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/**
 * What hides one authority's share of one ballot: a value for each lane, and a blinding factor.
 * This is the one place where masks are derived.
 */
record Mask(List<Scalar> values, Scalar blinding) {
  /** A clear slot's mask. */
  static Mask zero(Parameters parameters) {
    return new Mask(Collections.nCopies(parameters.lanes(), Scalar.ZERO), Scalar.ZERO);
  }

  /** A fresh slot's m_j and whole blinding r_j, which only its authority can compute. */
  static Mask fresh(Manifest manifest, AuthoritySecrets secrets, SessionName name, byte[] serial) {
    ByteWriter input = name.write(Label.MASK.begin().raw(manifest.id()).raw(secrets.seed()));
    return expand(input.raw(serial), manifest.parameters(), 1).getFirst();
  }

  /**
   * sigma_j, the part of a fresh slot's blinding that the voter never learns.
   *
   * @param shared d_j E, which the sealer computes as k D_j
   */
  static Scalar sigma(
      Manifest manifest, SessionName name, int authority, byte[] serial, Point shared) {
    ByteWriter input = name.write(Label.SIGMA.begin().raw(manifest.id()));
    return Hashes.scalar(input.u8(authority).raw(serial).raw(shared.encode()));
  }

  /**
   * A standby slot's {@link Pads}.
   *
   * @param shared x_j P_i, which the member computes from her key and X_j
   */
  static List<Mask> standby(
      byte[] definitionHash, Parameters parameters, int member, int authority, Point shared) {
    ByteWriter input = Label.STANDBY.begin().raw(definitionHash).u32(member).u8(authority);
    return expand(input.raw(shared.encode()), parameters, parameters.pads());
  }

  Mask plus(Mask other) {
    return new Mask(Sharing.plus(values, other.values), blinding.add(other.blinding));
  }

  Mask times(Scalar factor) {
    return new Mask(values.stream().map(factor::multiply).toList(), factor.multiply(blinding));
  }

  private static List<Mask> expand(ByteWriter input, Parameters parameters, int count) {
    int lanes = parameters.lanes();
    List<Scalar> scalars = Hashes.expand(Hashes.hash(input), count * (lanes + 1));
    List<Mask> masks = new ArrayList<>(count);
    for (int at = 0; at < scalars.size(); at += lanes + 1) {
      masks.add(new Mask(scalars.subList(at, at + lanes), scalars.get(at + lanes)));
    }
    return masks;
  }

  /** The mask that some pads give at x. A fresh or clear slot's mask counts as one pad. */
  static Mask ofPads(List<Mask> pads, Scalar x) {
    Mask mask = pads.getLast();
    for (int degree = pads.size() - 2; degree >= 0; degree--) {
      mask = mask.times(x).plus(pads.get(degree));
    }
    return mask;
  }
}
