package org.quorate.protocol.masking;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/** What hides one authority's share of one ballot: a value for each lane, and a blinding factor. */
public record Mask(List<Scalar> values, Scalar blinding) {

  public static Mask zero(int lanes) {
    return new Mask(Collections.nCopies(lanes, Scalar.ZERO), Scalar.ZERO);
  }

  /** A fresh slot's whole mask and blinding, which only its authority can compute. */
  public static Mask fresh(
      Manifest manifest, AuthoritySecrets secrets, SessionName name, byte[] serial) {
    ByteWriter input = name.write(Label.MASK.begin().raw(manifest.id()).raw(secrets.seed()));
    int lanes = manifest.parameters().shape(name.member()).lanes();
    return expand(input.raw(serial), lanes, 1).getFirst();
  }

  public Mask plus(Mask other) {
    return new Mask(Sharing.plus(values, other.values), blinding.add(other.blinding));
  }

  public Mask minus(Mask other) {
    return new Mask(Sharing.minus(values, other.values), blinding.subtract(other.blinding));
  }

  public Mask times(Scalar factor) {
    return new Mask(values.stream().map(factor::multiply).toList(), factor.multiply(blinding));
  }

  /** So many masks from one hash. */
  public static List<Mask> expand(ByteWriter input, int lanes, int count) {
    List<Scalar> scalars = Hashes.expand(Hashes.hash(input), count * (lanes + 1));
    List<Mask> masks = new ArrayList<>(count);
    for (int at = 0; at < scalars.size(); at += lanes + 1) {
      masks.add(new Mask(scalars.subList(at, at + lanes), scalars.get(at + lanes)));
    }
    return masks;
  }
}
