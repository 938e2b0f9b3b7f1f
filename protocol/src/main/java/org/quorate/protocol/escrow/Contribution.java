package org.quorate.protocol.escrow;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.quorate.group.FixedBase;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.masking.Mask;

/**
 * What one party adds to a ballot's shares: the voter a sharing of her veiled answers, and the
 * sealer a sharing of zero. Each cancels its own part of the anchors' masks. It is secret.
 *
 * @param written its part of y_j for each written slot, by slot and then by lane
 * @param escrowed its share for each escrow slot
 * @param ephemeral its u_l for each lane; none if no slot is in escrow
 */
public record Contribution(
    SlotRoles roles, List<Scalar> written, List<List<Scalar>> escrowed, List<Scalar> ephemeral) {
  /** {@code masks} gives the party's part of each fresh slot's mask. */
  public static Contribution of(
      SlotRoles roles, List<Scalar> constant, IntFunction<Mask> masks, List<Scalar> ephemeral) {
    List<Scalar> written = new ArrayList<>();
    for (int j : roles.written()) {
      written.addAll(Sharing.plus(roles.through(constant, masks, j), masks.apply(j).values()));
    }
    return new Contribution(
        roles,
        written,
        roles.escrow().stream().map(j -> roles.through(constant, masks, j)).toList(),
        ephemeral);
  }

  /** The one whose ciphertexts are this factor times these. */
  Contribution withCiphertextsTimes(Scalar factor) {
    return new Contribution(
        roles,
        written,
        escrowed.stream().map(share -> Lanes.times(factor, share)).toList(),
        Lanes.times(factor, ephemeral));
  }

  /** Adds its part of each Eph_l, and then of each Enc_jl. */
  public void encrypt(Manifest manifest, Supplier<Sums.Sum> sums) {
    ephemeral.forEach(u -> sums.get().add(u, FixedBase.BASE));
    for (int slot = 0; slot < escrowed.size(); slot++) {
      FixedBase key = manifest.escrowKey(roles.escrow().get(slot));
      for (int lane = 0; lane < ephemeral.size(); lane++) {
        sums.get().add(escrowed.get(slot).get(lane), FixedBase.BASE).add(ephemeral.get(lane), key);
      }
    }
  }

  /** alpha and u*, whose Link is its part of Fold. */
  public LinkScalars witness(Weights weights) {
    if (!roles.hasEscrow()) {
      return LinkScalars.NONE;
    }
    List<Scalar> alpha = Lanes.zeros(ephemeral.size());
    for (int slot = 0; slot < escrowed.size(); slot++) {
      alpha = Lanes.multiplyAdd(weights.w(roles.escrow().get(slot)), escrowed.get(slot), alpha);
    }
    return new LinkScalars(alpha, Lanes.dot(weights.gamma(), ephemeral));
  }
}
