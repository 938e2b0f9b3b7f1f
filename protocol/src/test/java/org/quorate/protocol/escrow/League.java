package org.quorate.protocol.escrow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.quorate.group.Entropy;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.Mask;

/**
 * A voter and a sealer in league, who know every mask and prove whatever they like. Each signature
 * on their ballots is valid, so only the equations stand in their way. Unless a test changes a
 * field, they follow the honest formulas. Their random choices are the same in every draft.
 */
final class League {
  /** The places of X, Y and Z in {@link #added}. O follows them. */
  static final int Y = 1;

  static final int Z = 2;
  static final int O = 3;

  /** A ballot, and what its maker knows of it. */
  record Draft(Rehearsal election, EscrowBallot ballot, Weights weights, Contribution shares) {
    byte[] entry() {
      return ballot.sign(election.manifest(), election.key(ballot.member()));
    }
  }

  final SlotRoles roles;

  /** The digits in the bit proof. */
  List<Scalar> proven = Sharing.bits(Sitting.ANSWERS);

  /** The digits that are shared. */
  List<Scalar> shared = proven;

  Veil veil;

  /** Added to each written y_jl, and times B to each ciphertext, before the digest. */
  final Scalar[] writtenErrors;

  final Scalar[] ciphertextErrors;

  /** Added to X, Y, Z and the two points of O, before they are hashed. */
  final Point[] added = new Point[O + 2];

  /**
   * Whether z4 makes the sharing equation hold, whatever the fresh shares lack. Otherwise it is of
   * the shares that they meant to encrypt.
   */
  boolean fitSharing;

  private final Sitting sitting;
  private final Manifest manifest;
  private final BallotShape shape;
  private final List<Slot> slots = new ArrayList<>();
  private final EscrowChoices choices;

  League(Set<Integer> absent) {
    this(new Sitting(absent));
  }

  League(Sitting sitting) {
    this.sitting = sitting;
    manifest = sitting.manifest;
    shape = manifest.parameters().shape(sitting.name.member());
    for (int j = 1; j <= manifest.parameters().authorities(); j++) {
      slots.add(sitting.absent.contains(j) ? new EscrowSlot() : sitting.mask(j).slot());
    }
    roles = SlotRoles.of(manifest.parameters(), slots);
    choices = EscrowChoices.draw(shape, roles.hasEscrow(), Entropy.secure());
    veil = choices.veil();
    writtenErrors = new Scalar[roles.written().size() * shape.lanes()];
    ciphertextErrors = new Scalar[(1 + roles.escrow().size()) * shape.lanes()];
    Arrays.fill(writtenErrors, Scalar.ZERO);
    Arrays.fill(ciphertextErrors, Scalar.ZERO);
    Arrays.fill(added, Point.IDENTITY);
  }

  byte[] entry() {
    return draft().entry();
  }

  Draft draft() {
    Mask offset = veil.offset(manifest, sitting.name);
    Contribution meant =
        Contribution.of(
            roles,
            Sharing.plus(shape.pack(shared), offset.values()),
            sitting::wholeMask,
            choices.ephemeral());
    Sums sums = new Sums();
    Iterator<Scalar> errors = List.of(ciphertextErrors).iterator();
    meant.encrypt(manifest, () -> sums.next().add(errors.next(), FixedBase.BASE));
    Shares shares =
        new Shares(
            Sharing.plus(meant.written(), List.of(writtenErrors)),
            List.of(Point.encodeAll(sums.evaluate())));
    List<byte[]> first = first();
    Weights weights =
        Weights.of(manifest, sitting.name, slots, veil.hash(manifest, sitting.name), shares, first);

    LinkScalars nonce = new LinkScalars(choices.o(), choices.c());
    Sums pair = new Sums();
    Iterator<Point> onO = List.of(added).listIterator(O);
    weights.link(manifest, roles, nonce, () -> pair.next().add(onO.next()));
    List<byte[]> o = List.of(Point.encodeAll(pair.evaluate()));
    Scalar e = EscrowProof.e(weights.digest(), o);

    Mask masks = Lanes.fold(roles.fresh(), weights.w(), sitting::wholeMask);
    Responses responses =
        new Responses(
            Lanes.multiplyAdd(e, proven, choices.a()).subList(0, shape.layout().sent()),
            choices.xi().multiplyAdd(e, choices.eta()),
            choices.zeta().subtract(e.multiply(masks.blinding().add(offset.blinding()))));
    LinkScalars witness = meant.witness(weights);
    if (fitSharing) {
      List<Scalar> lacking =
          Sharing.plus(Sharing.plus(shape.pack(proven), offset.values()), masks.values());
      for (int j : roles.written()) {
        lacking = Lanes.multiplyAdd(weights.w(j).negate(), shares.masked(roles, j), lacking);
      }
      witness = new LinkScalars(lacking, witness.single());
    }
    LinkScalars link =
        new LinkScalars(nonce.listOrZeros(shape.lanes()), nonce.single()).plus(e, witness);
    EscrowProof proof = new EscrowProof(o, responses, link);
    byte[] seal =
        sitting
            .election
            .secrets(Sitting.SEALER)
            .sign(Label.SEAL, proof.sealStatement(manifest, weights.digest()));
    return new Draft(
        sitting.election,
        new EscrowBallot(sitting.name, slots, veil, shares, first, proof, seal),
        weights,
        meant);
  }

  private List<byte[]> first() {
    Generators bases = shape.generators();
    List<Scalar> a = choices.a();
    List<Scalar> cross = new ArrayList<>();
    for (int q = 0; q < a.size(); q++) {
      cross.add(a.get(q).multiply(Scalar.ONE.subtract(proven.get(q).add(proven.get(q)))));
    }
    List<Scalar> minusSquares = a.stream().map(x -> x.square().negate()).toList();
    List<Scalar> o = new LinkScalars(choices.o(), Scalar.ZERO).listOrZeros(shape.lanes());
    Sums sums = new Sums();
    bases.blind(bases.digits(sums.next().add(added[0]), proven, cross), choices.xi());
    bases.blind(bases.digits(sums.next().add(added[Y]), a, minusSquares), choices.eta());
    bases.com(sums.next().add(added[Z]), Sharing.minus(shape.pack(a), o), choices.zeta());
    return List.of(Point.encodeAll(sums.evaluate()));
  }
}
