package org.quorate.protocol.ballot;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Schnorr;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.roll.PublicFiles;

/**
 * Public verification. A ballot's verdict does not depend on its neighbours, except with chance
 * about 2^-128 a check. Whether a member appears twice is the log's concern, and is not checked.
 */
public final class BallotVerifier {
  /**
   * The most ballots in one multi-scalar multiplication. More would save little, and would deepen
   * the search for bad ones.
   */
  private static final int MAX_BALLOTS_AT_ONCE = 256;

  private record Decoded(Point memberKey, BallotChecks.Statement statement) {}

  /** The signatures are the seal, and then each fresh slot's. */
  private record Prepared(
      Point memberKey, BallotChecks.Statement statement, List<Schnorr.Equation> signatures) {
    void addAll(MultiScalar sum) {
      signatures.forEach(signature -> signature.addTo(sum));
      statement.addEquations(sum);
    }
  }

  private final Manifest manifest;
  private final PublicFiles files;
  private final BallotChecks checks;

  public BallotVerifier(Manifest manifest, PublicFiles files, BallotChecks checks) {
    this.manifest = manifest;
    this.files = files;
    this.checks = checks;
  }

  /**
   * Returns a verdict for each entry, in order. A refusal's cause names the check that failed. One
   * of kind {@link Refusal#UNAUTHENTICATED} was cheap to find, and may come from anyone.
   */
  public List<Result<VerifiedBallot>> verify(List<byte[]> entries) {
    List<Result<VerifiedBallot>> verdicts = new ArrayList<>(entries.size());
    for (int from = 0; from < entries.size(); from += MAX_BALLOTS_AT_ONCE) {
      int to = Math.min(entries.size(), from + MAX_BALLOTS_AT_ONCE);
      // Her signature goes first and alone, so that a flood from outsiders costs no more than that.
      verdicts.addAll(
          MemberMessage.check(
                  manifest,
                  files,
                  Label.BALLOT,
                  StagedBatch.of(entries.subList(from, to)).each(this::parse),
                  () -> Refusal.UNAUTHENTICATED.because("the member's signature is wrong"))
              .decode(this::points, this::decoded)
              .pooled(this::claims, MemberMessage::prepare, BallotVerifier::prepared)
              .check(Prepared::addAll, ballot -> Refusal.INVALID.because(diagnose(ballot)))
              .each(b -> b.statement.verified(b.memberKey))
              .results());
    }
    return verdicts;
  }

  /**
   * Reads ballots without checking a signature or a proof, at a fifth of the cost. It is only for
   * entries that the caller's own organisation has passed through {@link #verify}.
   */
  public List<Result<VerifiedBallot>> readVerified(List<byte[]> entries) {
    return checks.readVerified(StagedBatch.of(entries)).results();
  }

  private MemberMessage.Message<Ballot> parse(byte[] entry) {
    Ballot ballot = checks.decode(entry);
    return new MemberMessage.Message<>(ballot.member(), entry, ballot);
  }

  /** The version's points, and then E. */
  private List<byte[]> points(MemberMessage.Checked<Ballot> signed) {
    List<byte[]> points = new ArrayList<>(checks.points(signed.item()));
    points.add(signed.item().name().id());
    return points;
  }

  private Decoded decoded(MemberMessage.Checked<Ballot> signed, List<Point> points) {
    if (points.getLast().isIdentity()) {
      throw Refusal.INVALID.because("the session id is the identity");
    }
    return new Decoded(
        signed.key().point(),
        checks.statement(signed.item(), points.subList(0, points.size() - 1)));
  }

  private List<Schnorr.Claim> claims(Decoded decoded) {
    Ballot ballot = decoded.statement.ballot();
    List<Schnorr.Claim> claims = new ArrayList<>(1 + ballot.slots().size());
    claims.add(decoded.statement.seal(manifest));
    for (int j = 1; j <= ballot.slots().size(); j++) {
      if (ballot.slots().get(j - 1) instanceof FreshSlot slot) {
        claims.add(slot.claim(manifest, ballot.name(), j));
      }
    }
    return claims;
  }

  private static Prepared prepared(Decoded decoded, List<Result<Schnorr.Equation>> signatures) {
    return new Prepared(
        decoded.memberKey, decoded.statement, signatures.stream().map(Result::value).toList());
  }

  /** Names the first failed check of a ballot known to be bad. */
  private static String diagnose(Prepared ballot) {
    List<Schnorr.Equation> signatures = ballot.signatures;
    if (fails(signatures.getFirst()::addTo)) {
      return "the seal is wrong";
    }
    if (fails(sum -> signatures.subList(1, signatures.size()).forEach(s -> s.addTo(sum)))) {
      return "an authority's signature on a fresh slot is wrong";
    }
    List<BallotChecks.Equation> equations = ballot.statement.equations();
    BallotChecks.Equation failed =
        equations.stream()
            .limit(equations.size() - 1L)
            .filter(equation -> fails(equation.terms()))
            .findFirst()
            .orElse(equations.getLast());
    return "the proof fails: " + failed.fault();
  }

  private static boolean fails(Consumer<MultiScalar> equation) {
    MultiScalar sum = new MultiScalar();
    equation.accept(sum);
    return !sum.isIdentity();
  }
}
