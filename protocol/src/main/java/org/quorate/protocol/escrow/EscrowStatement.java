package org.quorate.protocol.escrow;

import java.util.List;
import org.quorate.group.FixedBase;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.BallotChecks;
import org.quorate.protocol.ballot.BitProof;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;

/**
 * A ballot's equations.
 *
 * @param summed the ballot and the points that a counter adds, which nobody gets before they hold
 * @param first X, Y and Z
 * @param o the pair O, if a slot is in escrow
 */
record EscrowStatement(
    Manifest manifest,
    VerifiedEscrowBallot summed,
    Weights weights,
    Scalar e,
    List<Point> first,
    List<Point> o)
    implements BallotChecks.Statement {
  @Override
  public EscrowBallot ballot() {
    return summed.ballot();
  }

  @Override
  public byte[] sealed() {
    return ballot().proof().sealStatement(manifest, weights.digest());
  }

  @Override
  public List<BallotChecks.Equation> equations() {
    return List.of(
        new BallotChecks.Equation(this::addLink, "the escrow slots do not hold their shares"),
        new BallotChecks.Equation(this::addSharing, "the shares are not a sharing of the answers"),
        BitProof.equation(shape(), e, first.get(0), first.get(1), ballot().proof().responses()));
  }

  @Override
  public VerifiedBallot verified(Point memberKey) {
    return summed;
  }

  /**
   * Link(z4, z3) = e Fold + O: the escrow slots hold what the fresh shares lack. These are two
   * equations, so each has its own coefficient.
   */
  private void addLink(MultiScalar sum) {
    if (!summed.roles().hasEscrow()) {
      return;
    }
    LinkScalars scalars = ballot().proof().link();
    Scalar one = Scalar.random128();
    Scalar two = Scalar.random128();
    sum.add(one.multiply(scalars.single()).negate(), FixedBase.BASE);
    Scalar minusTwo = two.negate();
    weights.linkSecond(manifest, summed.roles(), scalars, (s, base) -> sum.add(minusTwo, s, base));
    weights.fold(sum, summed.roles(), summed.ciphertexts(), one.multiply(e), two.multiply(e));
    sum.add(one, o.get(0)).add(two, o.get(1));
  }

  /** Com(pack(f) - z4; z2) = e Shared + Z: the fresh shares lack just that of the answers. */
  private void addSharing(MultiScalar sum) {
    BallotShape shape = shape();
    Generators bases = shape.generators();
    EscrowProof proof = ballot().proof();
    SlotRoles roles = summed.roles();
    List<Scalar> posted = Sharing.minus(Lanes.zeros(shape.lanes()), summed.offset().values());
    for (int j : roles.written()) {
      posted = Lanes.multiplyAdd(weights.w(j), ballot().shares().masked(roles, j), posted);
    }
    List<Scalar> packed =
        Sharing.minus(shape.pack(proof.responses().f()), proof.link().listOrZeros(shape.lanes()));
    List<Scalar> lanes = Lanes.multiplyAdd(e.negate(), posted, packed);
    Scalar r = Scalar.random128();
    for (int lane = 0; lane < lanes.size(); lane++) {
      sum.add(r, lanes.get(lane), bases.g.get(lane));
    }
    sum.add(r, e.multiplyAdd(summed.offset().blinding(), proof.responses().z2()), bases.h);
    Scalar re = r.multiply(e);
    for (int j : roles.fresh()) {
      sum.add(re.multiply(weights.w(j)), summed.commitment(j));
    }
    sum.add(r.negate(), first.get(2));
  }

  private BallotShape shape() {
    return manifest.parameters().shape(ballot().member());
  }
}
