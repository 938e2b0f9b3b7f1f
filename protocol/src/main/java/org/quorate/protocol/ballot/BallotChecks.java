package org.quorate.protocol.ballot;

import java.util.List;
import java.util.function.Consumer;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Schnorr;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;

/** What one version tells the {@link BallotVerifier} about its ballots. */
public interface BallotChecks {
  /** A ballot whose points are decoded, and whose challenge is known. */
  interface Statement {
    Ballot ballot();

    /** What the sealer signed. */
    byte[] sealed();

    /** The proof's equations, the bit equation last. */
    List<Equation> equations();

    /** The ballot as a counter takes it. The verifier calls this once every check has passed. */
    VerifiedBallot verified(Point memberKey);

    default Schnorr.Claim seal(Manifest manifest) {
      return new Schnorr.Claim(
          manifest.signingKey(ballot().sealer()), Label.SEAL.text(), sealed(), ballot().seal());
    }

    default void addEquations(MultiScalar sum) {
      equations().forEach(equation -> equation.terms.accept(sum));
    }
  }

  /**
   * Some of a proof's equations.
   *
   * @param terms adds each, moved to one side, under a fresh secret coefficient of its own, so that
   *     no error can cancel another in the same sum
   * @param fault what it means if they fail
   */
  record Equation(Consumer<MultiScalar> terms, String fault) {}

  /** Reads an entry, and makes the checks that need no curve arithmetic. */
  Ballot decode(byte[] entry);

  /** The points of a ballot from {@link #decode}, other than E and those of signatures. */
  List<byte[]> points(Ballot ballot);

  /** Takes those points, decoded. */
  Statement statement(Ballot ballot, List<Point> points);

  /** Decodes only what a counter adds up. */
  StagedBatch<VerifiedBallot> readVerified(StagedBatch<byte[]> entries);
}
