package org.quorate.protocol.ballot;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Schnorr;
import org.quorate.group.VerifyingKey;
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

  private static final int MAX_BATCH_BYTES = 1 << 20;

  /**
   * A run is first tried as one sum. After one with a bad ballot, so many times as many ballots are
   * screened first, so a flood is screened throughout. Screening adds about an eighth to a run, so
   * for this long it costs as much as the wasted sum did.
   */
  private static final int SCREENED_PER_WASTED = 8;

  private record Sent(MemberMessage.Message<Ballot> message, @Nullable BallotRoots roots) {}

  private record Decoded(Sent sent, Point memberKey, BallotChecks.Statement statement) {}

  /** The signatures are the seal, each fresh slot's, and hers. */
  private record Prepared(
      Point memberKey, BallotChecks.Statement statement, List<Schnorr.Equation> signatures) {
    void addAll(MultiScalar sum) {
      signatures.forEach(signature -> signature.addTo(sum));
      statement.addEquations(sum);
    }

    VerifiedBallot verified() {
      return statement.verified(memberKey);
    }
  }

  private final Manifest manifest;
  private final PublicFiles files;
  private final BallotChecks checks;
  private final AtomicInteger toScreen = new AtomicInteger();

  public BallotVerifier(Manifest manifest, PublicFiles files, BallotChecks checks) {
    this.manifest = manifest;
    this.files = files;
    this.checks = checks;
  }

  /**
   * Cuts a log's ballots into batches, each to be verified and added up before the next. A decoded
   * ballot takes many times its bytes, so large ones go in smaller batches.
   */
  public static List<List<byte[]>> inBatches(Manifest manifest, List<byte[]> ballots) {
    int size =
        Math.min(MAX_BALLOTS_AT_ONCE, MAX_BATCH_BYTES / manifest.parameters().maxBallotBytes());
    return ballots.stream().gather(Gatherers.windowFixed(size)).toList();
  }

  /**
   * Returns a verdict for each entry, in order. A refusal's cause names the check that failed. One
   * of kind {@link Refusal#UNAUTHENTICATED} was cheap to find, and may come from anyone.
   */
  public List<Result<VerifiedBallot>> verify(List<byte[]> entries) {
    return verify(entries, _ -> null);
  }

  /** The same, using each entry's roots where they are true, and filling them in where not. */
  public List<Result<VerifiedBallot>> verify(
      List<byte[]> entries, IntFunction<@Nullable BallotRoots> roots) {
    List<Result<VerifiedBallot>> verdicts = new ArrayList<>(entries.size());
    for (int from = 0; from < entries.size(); from += MAX_BALLOTS_AT_ONCE) {
      int to = Math.min(entries.size(), from + MAX_BALLOTS_AT_ONCE);
      StagedBatch<Integer> run = StagedBatch.of(IntStream.range(from, to).boxed().toList());
      verdicts.addAll(verifyRun(run.each(i -> new Sent(parse(entries.get(i)), roots.apply(i)))));
    }
    return verdicts;
  }

  private List<Result<VerifiedBallot>> verifyRun(StagedBatch<Sent> run) {
    int size = run.left().size();
    if (toScreen.getAndUpdate(left -> Math.max(0, left - size)) == 0) {
      StagedBatch<Prepared> all = prepare(run);
      if (all.left().size() == size && !fails(sum -> all.left().forEach(b -> b.addAll(sum)))) {
        return all.each(Prepared::verified).results();
      }
    }
    StagedBatch<Prepared> valid =
        prepare(screen(run))
            .check(Prepared::addAll, ballot -> Refusal.INVALID.because(diagnose(ballot)));
    if (valid.left().size() < size) {
      toScreen.accumulateAndGet(SCREENED_PER_WASTED * size, Math::max);
    }
    return valid.each(Prepared::verified).results();
  }

  /**
   * Checks the members' signatures alone, so that a flood from outsiders costs no more than that.
   */
  private StagedBatch<Sent> screen(StagedBatch<Sent> run) {
    return MemberMessage.check(
            manifest,
            files,
            Label.BALLOT,
            run.each(
                sent ->
                    new MemberMessage.Message<>(sent.message.member(), sent.message.bytes(), sent)),
            () -> Refusal.UNAUTHENTICATED.because("the member's signature is wrong"))
        .each(MemberMessage.Checked::item);
  }

  private StagedBatch<Prepared> prepare(StagedBatch<Sent> run) {
    return run.pooled(
            sent -> points(sent.message),
            sent -> sent.roots == null ? null : sent.roots.points(),
            StagedBatch::decodeAll,
            (sent, points) -> decoded(sent, points.stream().map(Result::value).toList()))
        .pooled(
            this::claims,
            decoded -> decoded.sent.roots == null ? null : decoded.sent.roots.nonces(),
            MemberMessage::prepare,
            BallotVerifier::prepared);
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

  /** The version's points, and then E and her key. */
  private List<byte[]> points(MemberMessage.Message<Ballot> sent) {
    List<byte[]> points = new ArrayList<>(checks.points(sent.content()));
    points.add(sent.content().name().id());
    points.add(files.rollKey(sent.member()));
    return points;
  }

  private Decoded decoded(Sent sent, List<Point> points) {
    int own = points.size() - 2;
    if (points.get(own).isIdentity()) {
      throw Refusal.INVALID.because("the session id is the identity");
    }
    if (points.getLast().isIdentity()) {
      throw Refusal.MALFORMED.because("the member's key is the identity");
    }
    return new Decoded(
        sent, points.getLast(), checks.statement(sent.message.content(), points.subList(0, own)));
  }

  private List<Schnorr.Claim> claims(Decoded decoded) {
    Ballot ballot = decoded.statement.ballot();
    List<Schnorr.Claim> claims = new ArrayList<>(2 + ballot.slots().size());
    claims.add(decoded.statement.seal(manifest));
    for (int j = 1; j <= ballot.slots().size(); j++) {
      if (ballot.slots().get(j - 1) instanceof FreshSlot slot) {
        claims.add(slot.claim(manifest, ballot.name(), j));
      }
    }
    claims.add(
        decoded.sent.message.claim(manifest, Label.BALLOT, VerifyingKey.of(decoded.memberKey)));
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
