package org.quorate.protocol.escrow;

import java.util.List;
import java.util.Objects;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.Mask;

/** A valid ballot of version 3, with what a counter adds up. Its lists go by its own lanes. */
public final class VerifiedEscrowBallot implements VerifiedBallot {
  private final Manifest manifest;
  private final EscrowBallot ballot;
  private final SlotRoles roles;
  private final Mask offset;
  private final List<Point> commitments;
  private final List<Point> ciphertexts;

  /** Takes each fresh slot's C_j, and the shares' points. */
  VerifiedEscrowBallot(
      Manifest manifest, EscrowBallot ballot, List<Point> commitments, List<Point> ciphertexts) {
    this.manifest = manifest;
    this.ballot = ballot;
    this.commitments = commitments;
    this.ciphertexts = ciphertexts;
    roles = SlotRoles.of(manifest.parameters(), ballot.slots());
    offset = ballot.veil().offset(manifest, ballot.name());
  }

  @Override
  public EscrowBallot ballot() {
    return ballot;
  }

  public SlotRoles roles() {
    return roles;
  }

  /** C_j of a fresh slot. */
  public Point commitment(int authority) {
    return commitments.get(roles.fresh().indexOf(authority));
  }

  /** y_j less the offset, for a slot of any kind. */
  public List<Scalar> posted(int authority) {
    return Sharing.minus(ballot.shares().masked(roles, authority), offset.values());
  }

  /** Each Eph_l, or none if no slot is in escrow. */
  public List<Point> eph() {
    return roles.hasEscrow() ? Lanes.run(ciphertexts, 0, lanes()) : List.of();
  }

  /** Each Enc_jl of an escrow slot. */
  public List<Point> enc(int authority) {
    int slot = Objects.checkIndex(roles.escrow().indexOf(authority), roles.escrow().size());
    return Lanes.run(ciphertexts, 1 + slot, lanes());
  }

  /** M_j and r_j of a fresh slot, which only its authority can derive. */
  public Mask mask(int authority, AuthoritySecrets secrets) {
    byte[] serial = FreshSlot.of(ballot.slots(), authority).serial();
    return Mask.fresh(manifest, secrets, ballot.name(), serial);
  }

  /** The veil's. */
  public Mask offset() {
    return offset;
  }

  List<Point> ciphertexts() {
    return ciphertexts;
  }

  private int lanes() {
    return offset.values().size();
  }
}
