package org.quorate.protocol.escrow;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Half;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.BallotChecks;
import org.quorate.protocol.ballot.BitProof;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.Blinding;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.masking.SealReply;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.SealerSession;
import org.quorate.protocol.masking.Stock;
import org.quorate.protocol.masking.VoterChallenge;

/**
 * The sealer of version 3. It adds the hidden parts of her masks, with a sharing of zero, so that
 * she never learns the shares in her ballot.
 */
public final class EscrowSealer extends Sealer {
  private record Parsed(
      SealerSession session, EscrowCommit commit, SlotRoles roles, List<Half> ciphertexts) {}

  /** {@code points} holds Residue, X~, Y~ and Z~. */
  private record Taken(Parsed parsed, List<Point> points, SealerSession.BeforeCommit secrets) {}

  /** {@code escrowSeed} gives {@code drawn}, and is null if no slot is in escrow. */
  private record Shared(
      Taken taken,
      HiddenMasks hidden,
      @Nullable EscrowKit kit,
      @Nullable Scalar escrowSeed,
      EscrowNonces drawn,
      Contribution contribution) {}

  /** {@code points} is as {@link #commitTerms} gives it. */
  private record Fixed(Shared shared, List<Point> points, Shares shares, Weights weights) {
    boolean mismatch() {
      return !points.getFirst().equals(shared.taken.points.getFirst());
    }
  }

  /**
   * What the response takes.
   *
   * @param sigma sigma*
   * @param witness alpha' and u'*
   */
  private record Pending(
      Scalar seed,
      @Nullable Scalar escrowSeed,
      byte[] digest,
      byte[] challengeHash,
      Scalar sigma,
      LinkScalars witness,
      Point x,
      Point y,
      @Nullable Scalar markPart)
      implements SealerSession.BeforeResponse {
    boolean escrow() {
      return escrowSeed != null;
    }
  }

  private record Asked(SealerSession session, EscrowResponse response) {}

  private record Answered(
      Pending state,
      BallotChecks.Equation bits,
      EscrowProof proof,
      Scalar zc2,
      LinkScalars check) {}

  /** CheckCom's place among a commit's points. The ciphertexts follow it. */
  private static final int CHECK_COM = 1 + EscrowBallot.FIRST_POINTS;

  private final Manifest manifest;
  private final boolean takesTests;
  private final RandomGenerator random;
  private volatile Stock<EscrowKit> kits;

  public EscrowSealer(
      Manifest manifest, int authority, AuthoritySecrets secrets, RandomGenerator random) {
    super(manifest, authority, secrets, random);
    this.manifest = manifest;
    takesTests = manifest.definition().deviceChecker().isPresent();
    this.random = random;
    kits = noKits(manifest, random);
  }

  private static Stock<EscrowKit> noKits(Manifest manifest, RandomGenerator random) {
    return new Stock<>(manifest.parameters(), shapes -> EscrowKit.make(manifest, shapes, random));
  }

  @Override
  public void prepareKits(int count) {
    kits.prepare(count);
  }

  @Override
  public int kits() {
    return kits.size();
  }

  @Override
  public int kitBytes() {
    return EscrowKit.packedBytes(manifest.parameters().allPapers()) + 2 * OBJECT_BYTES;
  }

  /** The kits go first, so that no new session meets an old kit. */
  @Override
  public synchronized void forgetSessions() {
    kits = noKits(manifest, random);
    super.forgetSessions();
  }

  @Override
  public List<Result<CommitReply>> commit(List<Call> calls) {
    return StagedBatch.of(calls)
        .each(this::parseCommit)
        .decode(
            EscrowSealer::points, (p, points) -> new Taken(p, points, p.session.takeForCommit()))
        .each(this::share)
        .combine(this::commitTerms, this::fix)
        .combine(this::linkTerms, this::committed)
        .results();
  }

  @Override
  public List<Result<SealReply>> respond(List<Call> calls) {
    return StagedBatch.of(calls)
        .each(this::parseResponse)
        .decode(asked -> asked.response.proof().o(), (asked, _) -> answer(asked))
        .check(
            (answered, sum) -> answered.bits.terms().accept(sum),
            _ -> Refusal.INVALID.because("the response fails the bit equation"))
        .together(
            all ->
                seals(
                    all.stream()
                        .map(a -> a.proof.sealStatement(manifest, a.state.digest))
                        .toList()),
            EscrowSealer::sealed)
        .results();
  }

  private Parsed parseCommit(Call call) {
    byte[] body = body(call, CastingRequest.Step.COMMIT);
    EscrowCommit commit = EscrowCommit.decode(shape(call.session()), body);
    return new Parsed(
        call.session(),
        commit,
        SlotRoles.of(manifest.parameters(), commit.slots()),
        commit.shares().ciphertexts().stream().map(Half::decode).toList());
  }

  private static List<byte[]> points(Parsed parsed) {
    List<byte[]> points = new ArrayList<>(List.of(parsed.commit.residue()));
    points.addAll(parsed.commit.first());

    return points;
  }

  private Shared share(Taken taken) {
    Parsed parsed = taken.parsed;
    BallotShape shape = shape(parsed.session);
    HiddenMasks hidden =
        HiddenMasks.of(
            manifest, parsed.session.name(), parsed.commit.slots(), taken.secrets.hiddenSeeds());
    boolean escrow = parsed.roles.hasEscrow();
    EscrowKit kit = escrow ? kits.poll(shape).orElse(null) : null;
    Scalar escrowSeed = kit != null ? kit.seed() : escrow ? taken.secrets.seed() : null;
    EscrowNonces drawn = draw(shape, escrowSeed);
    Contribution zero =
        Contribution.of(parsed.roles, Lanes.zeros(shape.lanes()), hidden::get, drawn.ephemeral());
    return new Shared(taken, hidden, kit, escrowSeed, drawn, zero);
  }

  /** What Residue must be; X, Y and Z; CheckCom; and the ciphertexts. */
  private void commitTerms(Shared shared, Supplier<Sums.Sum> sums) {
    Taken taken = shared.taken;
    Parsed parsed = taken.parsed;
    Generators bases = shape(parsed.session).generators();
    List<Scalar> kappa =
        HiddenMasks.kappa(manifest, parsed.session.name(), parsed.commit.challengeHash());
    Mask residue = Lanes.fold(parsed.roles.fresh(), kappa, shared.hidden::get);
    bases.com(sums.get(), residue.values(), residue.blinding());

    // Each of these begins as her point.
    Iterator<Point> hers = taken.points.listIterator(1);
    Supplier<Sums.Sum> onHers = () -> sums.get().add(hers.next());
    onHers.get().add(taken.secrets.added().get(0));
    onHers.get().add(taken.secrets.added().get(1));
    Sums.Sum z = onHers.get().add(taken.secrets.added().get(2));
    Iterator<Half> halves = parsed.ciphertexts.iterator();
    Supplier<Sums.Sum> onHalves = () -> sums.get().add(halves.next());
    Sums.Sum checkCom = sums.get().add(taken.secrets.n());
    if (shared.kit != null) {
      shared.kit.addTo(z, checkCom);
      shared.kit.encrypt(shared.contribution, onHalves);
    } else if (parsed.roles.hasEscrow()) {
      shared.drawn.addTo(bases, z, checkCom);
      shared.contribution.encrypt(manifest, onHalves);
    }
  }

  private Fixed fix(Shared shared, List<Point> points) {
    Parsed parsed = shared.taken.parsed;
    EscrowCommit commit = parsed.commit;
    Shares shares =
        new Shares(
            Sharing.plus(commit.shares().written(), shared.contribution.written()),
            FieldCodec.points(points.subList(CHECK_COM + 1, points.size())));
    List<byte[]> first = FieldCodec.points(points.subList(1, CHECK_COM));
    Weights weights =
        Weights.of(
            manifest, parsed.session.name(), commit.slots(), commit.veilHash(), shares, first);
    return new Fixed(shared, points, shares, weights);
  }

  /** O' and CheckLink. */
  private void linkTerms(Fixed fixed, Supplier<Sums.Sum> sums) {
    SlotRoles roles = fixed.shared.taken.parsed.roles;
    fixed.weights.link(manifest, roles, fixed.shared.drawn.nonce(), sums);
    fixed.weights.link(manifest, roles, fixed.shared.drawn.check(), sums);
  }

  private CommitReply committed(Fixed fixed, List<Point> pairs) {
    Taken taken = fixed.shared.taken;
    Parsed parsed = taken.parsed;
    if (fixed.mismatch()) {
      parsed.session.end();
      return new CommitReply.Mismatch(taken.secrets.k());
    }
    Scalar sigma = Scalar.ZERO;
    for (int j : parsed.roles.fresh()) {
      sigma = fixed.weights.w(j).multiplyAdd(fixed.shared.hidden.get(j).blinding(), sigma);
    }
    parsed.session.awaitResponse(
        new Pending(
            taken.secrets.seed(),
            fixed.shared.escrowSeed,
            fixed.weights.digest(),
            parsed.commit.challengeHash(),
            sigma,
            fixed.shared.contribution.witness(fixed.weights),
            fixed.points.get(1),
            fixed.points.get(2),
            takesTests ? DeviceMark.blinding(parsed.roles, fixed.shared.hidden::get) : null));
    List<byte[]> encoded = FieldCodec.points(pairs);
    return new EscrowCommitReply(
        fixed.shares,
        FieldCodec.points(fixed.points.subList(1, CHECK_COM)),
        fixed.points.get(CHECK_COM).encode(),
        encoded.subList(0, pairs.size() / 2),
        encoded.subList(pairs.size() / 2, pairs.size()));
  }

  /** The commit fixes the response's form, so no z4 can come without an escrow slot. */
  private Asked parseResponse(Call call) {
    byte[] body = body(call, CastingRequest.Step.RESPOND);
    boolean escrow = ((Pending) call.session().awaited()).escrow();
    return new Asked(call.session(), EscrowResponse.decode(shape(call.session()), escrow, body));
  }

  private Answered answer(Asked asked) {
    Pending state = (Pending) asked.session.takeForResponse();
    VoterChallenge challenge = asked.response.challenge();
    challenge.requireHash(manifest, asked.session.name(), state.challengeHash);
    BallotShape shape = shape(asked.session);
    EscrowNonces drawn = draw(shape, state.escrowSeed);
    Blinding blinding = Blinding.from(manifest, shape, state.seed, 0);
    EscrowProof hers = asked.response.proof();
    Scalar e = EscrowProof.e(state.digest, hers.o());
    Responses responses = blinding.complete(shape, hers.responses(), e, state.sigma);
    LinkScalars link = hers.link().plus(Scalar.ONE, drawn.nonce()).plus(e, state.witness);
    return new Answered(
        state,
        BitProof.equation(shape, e, state.x, state.y, responses),
        new EscrowProof(hers.o(), responses, link),
        challenge.c().multiplyAdd(state.sigma, blinding.nu()),
        drawn.check().plus(challenge.c(), state.witness));
  }

  private static SealReply sealed(Answered answered, byte[] seal) {
    EscrowProof proof = answered.proof;
    return new EscrowSealReply(proof.responses(), answered.zc2, proof.link(), answered.check, seal);
  }

  private EscrowNonces draw(BallotShape shape, @Nullable Scalar escrowSeed) {
    return escrowSeed == null ? EscrowNonces.NONE : EscrowNonces.of(manifest, shape, escrowSeed);
  }

  private BallotShape shape(SealerSession session) {
    return manifest.parameters().shape(session.member());
  }
}
