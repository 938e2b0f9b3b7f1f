package org.quorate.protocol.escrow;

import java.util.ArrayList;
import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.HiddenPart;
import org.quorate.protocol.masking.HiddenSeeds;
import org.quorate.protocol.masking.Mask;

/** The part of each fresh mask that the voter never learns, and that her sealer adds for her. */
public final class HiddenMasks {
  private final List<Integer> fresh;
  private final List<Mask> parts;

  private HiddenMasks(List<Integer> fresh, List<Mask> parts) {
    this.fresh = fresh;
    this.parts = parts;
  }

  /** mu_j and sigma_j: this version's {@link HiddenPart}. */
  public static Mask part(
      Manifest manifest, SessionName name, int authority, byte[] serial, byte[] seed) {
    ByteWriter input = name.write(Label.HIDDEN.begin().raw(manifest.id()));
    input.u8(authority).raw(serial).raw(seed);
    return Mask.expand(input, manifest.parameters().shape(name.member()).lanes(), 1).getFirst();
  }

  static HiddenMasks of(Manifest manifest, SessionName name, List<Slot> slots, HiddenSeeds seeds) {
    List<Integer> fresh = Slot.authorities(slots, Slot.Kind.FRESH);
    List<Mask> parts = new ArrayList<>(fresh.size());
    for (int j : fresh) {
      parts.add(part(manifest, name, j, FreshSlot.of(slots, j).serial(), seeds.get(j)));
    }
    return new HiddenMasks(fresh, parts);
  }

  /**
   * kappa, which folds every slot's residue into one point. No authority can foresee it, so two
   * wrong masks cannot be made to cancel.
   */
  public static List<Scalar> kappa(Manifest manifest, SessionName name, byte[] challengeHash) {
    ByteWriter input = name.write(Label.RESIDUE.begin().raw(manifest.id())).raw(challengeHash);
    return Hashes.expand(Hashes.hash(input), manifest.parameters().authorities());
  }

  Mask get(int authority) {
    return parts.get(fresh.indexOf(authority));
  }
}
