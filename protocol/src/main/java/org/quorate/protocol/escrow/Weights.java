package org.quorate.protocol.escrow;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.quorate.base.ByteWriter;
import org.quorate.group.FixedBase;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/**
 * The challenge's first stage, which voter, sealer and verifier each derive from the statement.
 *
 * @param w one for each authority. They reconstruct any valid sharing, and turn any other into
 *     noise
 * @param gamma one for each lane, if a slot is in escrow. They do the same to an error in one lane
 */
public record Weights(byte[] digest, List<Scalar> w, List<Scalar> gamma) {
  /** {@code first} holds X, Y and Z. */
  public static Weights of(
      Manifest manifest,
      SessionName name,
      List<Slot> slots,
      byte[] veilHash,
      Shares shares,
      List<byte[]> first) {
    ByteWriter input = name.write(Label.STATEMENT.begin().raw(manifest.id()));
    byte[] digest =
        Hashes.hash(shares.write(Slot.writeAll(input, slots, false).raw(veilHash)).raw(first));
    Parameters parameters = manifest.parameters();
    BallotShape shape = parameters.shape(name.member());
    int free = parameters.authorities() - parameters.threshold();
    List<Scalar> drawn =
        Hashes.expand(digest, free + (shares.ciphertexts().isEmpty() ? 0 : shape.lanes()));
    return new Weights(
        digest, shape.sharing().weights(drawn.subList(0, free)), drawn.subList(free, drawn.size()));
  }

  public static Weights of(Manifest manifest, EscrowBallot ballot) {
    byte[] veilHash = ballot.veil().hash(manifest, ballot.name());
    return of(manifest, ballot.name(), ballot.slots(), veilHash, ballot.shares(), ballot.first());
  }

  public Scalar w(int authority) {
    return w.get(authority - 1);
  }

  /** Adds the two points of Link(scalars), or nothing if no slot is in escrow. */
  public void link(
      Manifest manifest, SlotRoles roles, LinkScalars scalars, Supplier<Sums.Sum> sums) {
    if (roles.hasEscrow()) {
      sums.get().add(scalars.single(), FixedBase.BASE);
      linkSecond(manifest, roles, scalars, sums.get()::add);
    }
  }

  /** Gives the terms of Link's second point. */
  void linkSecond(
      Manifest manifest, SlotRoles roles, LinkScalars scalars, BiConsumer<Scalar, FixedBase> term) {
    term.accept(Lanes.dot(gamma, scalars.list()), FixedBase.BASE);
    for (int j : roles.escrow()) {
      term.accept(scalars.single().multiply(w(j)), manifest.escrowKey(j));
    }
  }

  /** Adds {@code first} times Fold's first point, and {@code second} times its second. */
  public void fold(
      MultiScalar sum, SlotRoles roles, List<Point> ciphertexts, Scalar first, Scalar second) {
    int lanes = gamma.size();
    for (int run = 0; run <= roles.escrow().size(); run++) {
      Scalar factor = run == 0 ? first : second.multiply(w(roles.escrow().get(run - 1)));
      for (int lane = 0; lane < lanes; lane++) {
        sum.add(factor.multiply(gamma.get(lane)), ciphertexts.get(run * lanes + lane));
      }
    }
  }
}
