package org.quorate.protocol.ballot;

import java.util.ArrayList;
import java.util.Arrays;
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

  private record Decoded(Point memberKey, Proof proof) {}

  /** The signatures are the seal, and then each fresh slot's. */
  private record Prepared(Point memberKey, Proof proof, List<Schnorr.Equation> signatures) {
    void addAll(MultiScalar sum) {
      signatures.forEach(signature -> signature.addTo(sum));
      proof.addAll(sum);
    }
  }

  private final Manifest manifest;
  private final PublicFiles files;

  public BallotVerifier(Manifest manifest, PublicFiles files) {
    this.manifest = manifest;
    this.files = files;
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
              .decode(BallotVerifier::points, this::decoded)
              .pooled(this::claims, MemberMessage::prepare, BallotVerifier::prepared)
              .check(Prepared::addAll, ballot -> Refusal.INVALID.because(diagnose(ballot)))
              .each(b -> new VerifiedBallot(b.proof.ballot(), b.proof.commitments(), b.memberKey))
              .results());
    }
    return verdicts;
  }

  /**
   * Reads ballots without checking a signature or a proof, at a fifth of the cost. It is only for
   * entries that the caller's own organisation has passed through {@link #verify}.
   */
  public List<Result<VerifiedBallot>> readVerified(List<byte[]> entries) {
    return StagedBatch.of(entries)
        .each(entry -> Ballot.decode(manifest.parameters(), entry))
        .decode(this::summedPoints, this::vouchedFor)
        .results();
  }

  /** Each slot's points, and then the member's key if a mask depends on it. */
  private List<byte[]> summedPoints(Ballot ballot) {
    List<byte[]> points = new ArrayList<>(1 + ballot.slots().size());
    ballot.slots().forEach(slot -> points.addAll(slot.commitments()));
    if (hasStandby(ballot)) {
      points.add(files.rollKey(ballot.member()));
    }
    return points;
  }

  private VerifiedBallot vouchedFor(Ballot ballot, List<Point> points) {
    return new VerifiedBallot(
        ballot,
        commitments(ballot, points),
        hasStandby(ballot) ? points.getLast() : Point.IDENTITY);
  }

  private static boolean hasStandby(Ballot ballot) {
    return ballot.slots().stream().anyMatch(slot -> slot.kind() == Slot.Kind.STANDBY);
  }

  /** Takes the slots' points from the start of the list. */
  private Commitments commitments(Ballot ballot, List<Point> points) {
    List<List<Point>> bySlot = new ArrayList<>(ballot.slots().size());
    int at = 0;
    for (Slot slot : ballot.slots()) {
      bySlot.add(points.subList(at, at + slot.commitments().size()));
      at += slot.commitments().size();
    }
    return new Commitments(bySlot, Pads.x(manifest, ballot.name(), ballot.slots()));
  }

  private MemberMessage.Message<Ballot> parse(byte[] entry) {
    Ballot ballot = Ballot.decode(manifest.parameters(), entry);
    for (int j = 1; j <= ballot.slots().size(); j++) {
      Slot slot = ballot.slots().get(j - 1);
      if (slot.kind() == Slot.Kind.STANDBY
          && !Arrays.equals(slot.tableEntry(), files.standbyEntry(j, ballot.member()))) {
        throw Refusal.INVALID.because("standby slot " + j + " is not the table's entry");
      }
    }
    return new MemberMessage.Message<>(ballot.member(), entry, ballot);
  }

  /** E, the first move, and each slot's points. */
  private static List<byte[]> points(MemberMessage.Checked<Ballot> signed) {
    Ballot ballot = signed.item();
    List<byte[]> points = new ArrayList<>(1 + FirstMove.POINTS + ballot.slots().size());
    points.add(ballot.session());
    points.addAll(ballot.first().points());
    ballot.slots().forEach(slot -> points.addAll(slot.commitments()));
    return points;
  }

  private Decoded decoded(MemberMessage.Checked<Ballot> signed, List<Point> points) {
    Ballot ballot = signed.item();
    if (points.getFirst().isIdentity()) {
      throw Refusal.INVALID.because("the session id is the identity");
    }
    Proof proof =
        new Proof(
            manifest,
            ballot,
            Challenge.of(manifest, ballot),
            points.subList(1, 1 + FirstMove.POINTS),
            commitments(ballot, points.subList(1 + FirstMove.POINTS, points.size())));
    return new Decoded(signed.key().point(), proof);
  }

  private List<Schnorr.Claim> claims(Decoded decoded) {
    Ballot ballot = decoded.proof.ballot();
    List<Schnorr.Claim> claims = new ArrayList<>(1 + ballot.slots().size());
    claims.add(decoded.proof.challenge().sealClaim(manifest, ballot));
    for (int j = 1; j <= ballot.slots().size(); j++) {
      Slot slot = ballot.slots().get(j - 1);
      if (slot.isFresh()) {
        claims.add(slot.claim(manifest, ballot.name(), j));
      }
    }
    return claims;
  }

  private static Prepared prepared(Decoded decoded, List<Result<Schnorr.Equation>> signatures) {
    return new Prepared(
        decoded.memberKey, decoded.proof, signatures.stream().map(Result::value).toList());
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
    if (fails(ballot.proof::addBinding)) {
      return "the proof fails: the shares are not those fixed before the challenge";
    }
    if (fails(ballot.proof::addSharing)) {
      return "the proof fails: the shares are not a sharing of the answers";
    }
    return "the proof fails: an answer is neither 0 nor 1, or a question has too many";
  }

  private static boolean fails(Consumer<MultiScalar> equation) {
    MultiScalar sum = new MultiScalar();
    equation.accept(sum);
    return !sum.isIdentity();
  }
}
