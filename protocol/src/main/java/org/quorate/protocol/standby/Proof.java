package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.BallotChecks;
import org.quorate.protocol.ballot.BitProof;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;

/**
 * A ballot's three equations.
 *
 * @param first T, X, Y and Z
 * @param commitments each slot's C_j
 */
record Proof(
    Manifest manifest,
    StandbyBallot ballot,
    Challenge challenge,
    List<Point> first,
    Commitments commitments)
    implements BallotChecks.Statement {
  @Override
  public byte[] sealed() {
    return challenge.sealStatement(manifest, ballot.responses());
  }

  @Override
  public List<BallotChecks.Equation> equations() {
    return List.of(
        new BallotChecks.Equation(
            this::addBinding, "the shares are not those fixed before the challenge"),
        new BallotChecks.Equation(this::addSharing, "the shares are not a sharing of the answers"),
        BitProof.equation(
            manifest.parameters().allPapers(),
            challenge.e(),
            first.get(1),
            first.get(2),
            ballot.responses()));
  }

  @Override
  public VerifiedBallot verified(Point memberKey) {
    return new VerifiedStandbyBallot(ballot, commitments, memberKey);
  }

  /** Bind(y; tau) = T: the shares were fixed before the challenge. */
  private void addBinding(MultiScalar sum) {
    Generators bases = manifest.generators();
    Scalar r = Scalar.random128();
    for (int i = 0; i < bases.j.size(); i++) {
      sum.add(r.multiply(ballot.shares().get(i)), bases.j.get(i));
    }
    sum.add(r.multiply(ballot.tau()), bases.h).add(r.negate(), first.get(0));
  }

  /** Com(pack(f); z2) = e sum w_j (Com(y_j; 0) - C_j) + Z: the shares share those answers. */
  private void addSharing(MultiScalar sum) {
    Generators bases = manifest.generators();
    Scalar r = Scalar.random128();
    Scalar re = r.multiply(challenge.e());
    List<Scalar> packed = manifest.sharing().pack(ballot.responses().f());
    List<Scalar> posted = manifest.sharing().combine(challenge.weights(), ballot.shares());
    for (int lane = 0; lane < packed.size(); lane++) {
      Scalar scalar = r.multiply(packed.get(lane)).subtract(re.multiply(posted.get(lane)));
      sum.add(scalar, bases.g.get(lane));
    }
    for (int j = 1; j <= challenge.weights().size(); j++) {
      commitments.addTo(sum, j, re.multiply(challenge.weights().get(j - 1)));
    }
    sum.add(r.multiply(ballot.responses().z2()), bases.h).add(r.negate(), first.get(3));
  }
}
