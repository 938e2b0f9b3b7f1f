package org.quorate.protocol.ballot;

import java.util.List;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Generators;

/** The equation that every bit of a ballot is 0 or 1, which is the same in all versions. */
public final class BitProof {
  private BitProof() {}

  /** sum f K + sum f (e - f) U + z1 H = e X + Y. */
  public static BallotChecks.Equation equation(
      BallotShape shape, Scalar e, Point x, Point y, Responses responses) {
    return new BallotChecks.Equation(
        sum -> {
          Generators bases = shape.generators();
          Scalar r = Scalar.random128();
          List<Scalar> all = responses.allF(shape, e);
          for (int q = 0; q < bases.k.size(); q++) {
            Scalar f = all.get(q);
            Scalar rf = r.multiply(f);
            sum.add(rf, bases.k.get(q)).add(rf, e.subtract(f), bases.u.get(q));
          }
          Scalar minusR = r.negate();
          sum.add(r, responses.z1(), bases.h).add(minusR.multiply(e), x).add(minusR, y);
        },
        "an answer is neither 0 nor 1, or a question has too many");
  }
}
