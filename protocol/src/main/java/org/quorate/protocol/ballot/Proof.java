package org.quorate.protocol.ballot;

import java.util.List;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;

/**
 * A ballot's three equations. Each method adds one, moved to one side, under a fresh secret
 * coefficient of its own, so that no error can cancel another in the same sum.
 *
 * @param first T, X, Y and Z
 * @param commitments each slot's C_j
 */
public record Proof(
    Manifest manifest,
    Ballot ballot,
    Challenge challenge,
    List<Point> first,
    Commitments commitments) {

  public void addAll(MultiScalar sum) {
    addBinding(sum);
    addBits(sum);
    addSharing(sum);
  }

  /** Bind(y; tau) = T: the shares were fixed before the challenge. */
  void addBinding(MultiScalar sum) {
    Generators bases = manifest.generators();
    Scalar r = Scalar.random128();
    for (int i = 0; i < bases.j.size(); i++) {
      sum.add(r.multiply(ballot.shares().get(i)), bases.j.get(i));
    }
    sum.add(r.multiply(ballot.tau()), bases.h).add(r.negate(), first.get(0));
  }

  void addBits(MultiScalar sum) {
    addBits(sum, manifest, challenge.e(), first.get(1), first.get(2), ballot.responses());
  }

  /** sum f K + sum f (e - f) U + z1 H = e X + Y: every bit is 0 or 1. */
  public static void addBits(
      MultiScalar sum, Manifest manifest, Scalar e, Point x, Point y, Responses responses) {
    Generators bases = manifest.generators();
    Scalar r = Scalar.random128();
    List<Scalar> all = responses.allF(manifest.parameters(), e);
    for (int q = 0; q < bases.k.size(); q++) {
      Scalar f = all.get(q);
      Scalar rf = r.multiply(f);
      sum.add(rf, bases.k.get(q)).add(rf.multiply(e.subtract(f)), bases.u.get(q));
    }
    Scalar minusR = r.negate();
    sum.add(r.multiply(responses.z1()), bases.h).add(minusR.multiply(e), x).add(minusR, y);
  }

  /** Com(pack(f); z2) = e sum w_j (Com(y_j; 0) - C_j) + Z: the shares share those answers. */
  void addSharing(MultiScalar sum) {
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
