package org.quorate.protocol.escrow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.masking.HiddenSeeds;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.masking.VoterSession;

/**
 * All that a voter holds once she has made her commit. It is secret.
 *
 * @param seedHashes the open reply's
 * @param fresh her fresh slots, by authority
 * @param offset the veil's
 */
record Commitment(
    SessionName name,
    BallotShape shape,
    List<Slot> slots,
    List<byte[]> seedHashes,
    Map<Integer, VoterSession.Filled> fresh,
    boolean[] bits,
    EscrowChoices choices,
    Mask offset,
    Contribution contribution)
    implements VoterSession.State {
  /** Takes the session's masks, escrows the other slots, and shares her veiled answers. */
  static Commitment take(Manifest manifest, VoterSession session, boolean[] answers) {
    Parameters parameters = manifest.parameters();
    VoterSession.Gathering opened = session.peek(VoterSession.Gathering.class);
    SessionName name = opened.name();
    BallotShape shape = parameters.shape(name.member());
    boolean[] bits = shape.layout().allBits(answers);
    Map<Integer, VoterSession.Filled> fresh = session.takeSlots(parameters.maxAbsent());
    List<Slot> slots = new ArrayList<>();
    for (int j = 1; j <= parameters.authorities(); j++) {
      VoterSession.Filled filled = fresh.get(j);
      slots.add(filled == null ? new EscrowSlot() : filled.slot());
    }
    SlotRoles roles = SlotRoles.of(parameters, slots);
    EscrowChoices choices = EscrowChoices.draw(shape, roles.hasEscrow(), session.random());
    Mask offset = choices.veil().offset(manifest, name);
    Contribution contribution =
        Contribution.of(
            roles,
            Sharing.plus(shape.pack(Sharing.bits(bits)), offset.values()),
            j -> of(fresh, j).mask(),
            choices.ephemeral());
    return new Commitment(
        name, shape, slots, opened.seedHashes(), fresh, bits, choices, offset, contribution);
  }

  SlotRoles roles() {
    return contribution.roles();
  }

  /** m_j and rho_j. */
  Mask mask(int authority) {
    return of(fresh, authority).mask();
  }

  /** C_j. */
  Point slotPoint(int authority) {
    return of(fresh, authority).commitment();
  }

  /**
   * The authorities whose slots a revealed k shows not to be right. Each is checked alone.
   *
   * @throws Refusal.Refused if the sealer may have told them other seeds
   */
  List<Integer> wrongMasks(Manifest manifest, Scalar k) {
    List<Integer> authorities = roles().fresh();
    HiddenSeeds seeds = HiddenSeeds.of(manifest, k);
    if (!Arrays.deepEquals(seeds.hashes(manifest).toArray(), seedHashes.toArray())) {
      throw Refusal.INVALID.because("the sealer gave out seeds that are not the session's");
    }
    HiddenMasks hidden = HiddenMasks.of(manifest, name, slots, seeds);
    Sums expected = new Sums();
    for (int j : authorities) {
      Mask whole = mask(j).plus(hidden.get(j));
      shape.generators().com(expected.next(), whole.values(), whole.blinding());
    }
    Point[] points = expected.evaluate();
    return authorities.stream()
        .filter(j -> !points[authorities.indexOf(j)].equals(slotPoint(j)))
        .toList();
  }

  private static VoterSession.Fresh of(Map<Integer, VoterSession.Filled> fresh, int authority) {
    return (VoterSession.Fresh) Objects.requireNonNull(fresh.get(authority));
  }
}
