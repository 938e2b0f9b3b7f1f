package org.quorate.protocol.escrow;

import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quorate.group.Half;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Schnorr;
import org.quorate.group.Sums;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.masking.Prover;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.roll.MemberMessage;

/** The voter's arithmetic in version 3. */
public final class EscrowProver implements Prover {
  private record Committing(VoterSession session, List<Point> blinders, Commitment commit) {}

  private record Replied(VoterSession session, Commitment commit, EscrowCommitReply reply) {}

  /** The points of a commit reply. */
  private record Fixed(
      List<Point> ciphertexts,
      List<Point> first,
      Point checkCom,
      List<Point> o,
      List<Point> checkLink) {}

  /** {@code nonce} holds o~ and omega~. */
  private record Challenged(Replied replied, Fixed fixed, Weights weights, LinkScalars nonce) {}

  /** She has sent her response. */
  record Responded(
      Commitment commit, EscrowCommitReply reply, Fixed fixed, Weights weights, List<Point> o)
      implements VoterSession.State {}

  private record Sealed(
      VoterSession session, Responded state, EscrowSealReply reply, EscrowStatement statement) {}

  /** {@code secretSides} is as {@link #checkTerms} gives it. */
  private record Checkable(Sealed done, List<Point> secretSides) {}

  private record Signed(Checkable checkable, Schnorr.Equation seal) {}

  private final Manifest manifest;

  public EscrowProver(Manifest manifest) {
    this.manifest = manifest;
  }

  @Override
  public StagedBatch<MemberMessage.Draft> commit(List<Voter.In<boolean[]>> answers) {
    return StagedBatch.of(answers)
        .each(
            in ->
                new Committing(
                    in.session(),
                    in.session().peek(VoterSession.Gathering.class).blinders(),
                    Commitment.take(manifest, in.session(), in.value())))
        .combine(this::commitTerms, this::commitRequest);
  }

  @Override
  public StagedBatch<MemberMessage.Draft> respond(
      List<Voter.In<byte[]>> replies, BiConsumer<VoterSession, List<Blame>> liars) {
    return StagedBatch.of(replies)
        .each(in -> parse(in, liars))
        .decode(EscrowProver::points, this::challenge)
        .combine(this::linkTerms, this::respondRequest);
  }

  @Override
  public StagedBatch<MemberMessage.Draft> finish(List<Voter.In<byte[]>> replies) {
    return StagedBatch.of(replies)
        .each(this::assemble)
        .combine(this::checkTerms, Checkable::new)
        .pooled(
            checkable -> List.of(checkable.done.statement.seal(manifest)),
            MemberMessage::prepare,
            (checkable, seal) -> new Signed(checkable, seal.getFirst().value()))
        .check(
            (signed, sum) -> {
              // She checked the slots' signatures as they came.
              signed.seal.addTo(sum);
              signed.checkable.done.statement.addEquations(sum);
              addOwnChecks(signed.checkable, sum);
            },
            _ -> Refusal.INVALID.because("the sealed ballot or the proof of her masks is wrong"))
        .each(signed -> draft(signed.checkable.done));
  }

  private static MemberMessage.Draft draft(Sealed done) {
    return new MemberMessage.Draft(done.session.key(), done.statement.ballot().unsigned());
  }

  /** X~, Y~ and Z~; Residue; and an eighth of each of her ciphertexts. */
  private void commitTerms(Committing committing, Supplier<Sums.Sum> sums) {
    Commitment commit = committing.commit;
    EscrowChoices choices = commit.choices();
    Generators bases = commit.shape().generators();
    choices.witness(commit.bits()).commit(bases, committing.blinders, sums);
    List<Scalar> packed = commit.shape().pack(choices.a());
    boolean escrow = commit.roles().hasEscrow();
    bases.com(sums.get(), escrow ? Sharing.minus(packed, choices.o()) : packed, choices.zeta());

    byte[] challengeHash = choices.challenge().hash(manifest, commit.name());
    List<Scalar> kappa = HiddenMasks.kappa(manifest, commit.name(), challengeHash);
    Mask minus = Lanes.fold(commit.roles().fresh(), kappa, commit::mask).times(Scalar.ONE.negate());
    Sums.Sum residue = bases.com(sums.get(), minus.values(), minus.blinding());
    commit.roles().fresh().forEach(j -> residue.add(kappa.get(j - 1), commit.slotPoint(j)));
    commit.contribution().withCiphertextsTimes(Half.EIGHTH).encrypt(manifest, sums);
  }

  private MemberMessage.Draft commitRequest(Committing committing, List<Point> points) {
    Commitment commit = committing.commit;
    int residue = EscrowBallot.FIRST_POINTS;
    List<byte[]> encoded = FieldCodec.points(points.subList(0, residue + 1));
    EscrowCommit request =
        new EscrowCommit(
            commit.slots(),
            commit.choices().veil().hash(manifest, commit.name()),
            new Shares(
                commit.contribution().written(),
                Half.encodeAll(points.subList(residue + 1, points.size()))),
            encoded.get(residue),
            encoded.subList(0, residue),
            commit.choices().challenge().hash(manifest, commit.name()));
    committing.session.advance(commit);
    return committing.session.toSealer(commit.name(), CastingRequest.Step.COMMIT, request.encode());
  }

  private Replied parse(Voter.In<byte[]> in, BiConsumer<VoterSession, List<Blame>> liars) {
    Commitment commit = in.session().take(Commitment.class);
    CommitReply reply =
        EscrowCommitReply.decode(commit.shape(), commit.roles().escrow().size(), in.value());
    if (reply instanceof CommitReply.Mismatch(Scalar k)) {
      liars.accept(
          in.session(), Blame.forMismatch(commit.name(), k, () -> commit.wrongMasks(manifest, k)));
      throw Refusal.INVALID.because("a mask does not match its commitment");
    }
    return new Replied(in.session(), commit, (EscrowCommitReply) reply);
  }

  private static List<byte[]> points(Replied replied) {
    EscrowCommitReply reply = replied.reply;
    return Stream.of(
            reply.shares().ciphertexts(),
            reply.first(),
            List.of(reply.checkCom()),
            reply.o(),
            reply.checkLink())
        .flatMap(List::stream)
        .toList();
  }

  /** She hashes her own slots and veil, and takes from the sealer only what it must supply. */
  private Challenged challenge(Replied replied, List<Point> points) {
    Commitment commit = replied.commit;
    EscrowCommitReply reply = replied.reply;
    int first = reply.shares().ciphertexts().size();
    int checkCom = first + EscrowBallot.FIRST_POINTS;
    int checkLink = checkCom + 1 + reply.o().size();
    Fixed fixed =
        new Fixed(
            points.subList(0, first),
            points.subList(first, checkCom),
            points.get(checkCom),
            points.subList(checkCom + 1, checkLink),
            points.subList(checkLink, points.size()));
    byte[] veilHash = commit.choices().veil().hash(manifest, commit.name());
    return new Challenged(
        replied,
        fixed,
        Weights.of(
            manifest, commit.name(), commit.slots(), veilHash, reply.shares(), reply.first()),
        commit.roles().hasEscrow()
            ? new LinkScalars(commit.choices().o(), Scalar.random(replied.session.random()))
            : LinkScalars.NONE);
  }

  /** O. */
  private void linkTerms(Challenged challenged, Supplier<Sums.Sum> sums) {
    Iterator<Point> sealers = challenged.fixed.o.iterator();
    challenged.weights.link(
        manifest,
        challenged.replied.commit.roles(),
        challenged.nonce,
        () -> sums.get().add(sealers.next()));
  }

  private MemberMessage.Draft respondRequest(Challenged challenged, List<Point> o) {
    Replied replied = challenged.replied;
    Commitment commit = replied.commit;
    EscrowChoices choices = commit.choices();
    Weights weights = challenged.weights;
    List<byte[]> encoded = FieldCodec.points(o);
    Scalar e = EscrowProof.e(weights.digest(), encoded);
    Scalar blinding = commit.offset().blinding();
    for (int j : commit.roles().fresh()) {
      blinding = weights.w(j).multiplyAdd(commit.mask(j).blinding(), blinding);
    }
    Scalar z2 = choices.zeta().subtract(e.multiply(blinding));
    EscrowProof proof =
        new EscrowProof(
            encoded,
            choices.witness(commit.bits()).respond(commit.shape().layout(), e, z2),
            challenged.nonce.plus(e, commit.contribution().witness(weights)));
    replied.session.advance(new Responded(commit, replied.reply, challenged.fixed, weights, o));
    byte[] body = new EscrowResponse(proof, choices.challenge()).encode();
    return replied.session.toSealer(commit.name(), CastingRequest.Step.RESPOND, body);
  }

  private Sealed assemble(Voter.In<byte[]> in) {
    Responded state = in.session().take(Responded.class);
    Commitment commit = state.commit;
    EscrowSealReply reply =
        EscrowSealReply.decode(commit.shape(), commit.roles().hasEscrow(), in.value());
    List<byte[]> o = FieldCodec.points(state.o);
    EscrowBallot ballot =
        new EscrowBallot(
            commit.name(),
            commit.slots(),
            commit.choices().veil(),
            state.reply.shares(),
            state.reply.first(),
            new EscrowProof(o, reply.responses(), reply.link()),
            reply.seal());
    List<Point> slots = commit.roles().fresh().stream().map(commit::slotPoint).toList();
    EscrowStatement statement =
        new EscrowStatement(
            manifest,
            new VerifiedEscrowBallot(manifest, ballot, slots, state.fixed.ciphertexts),
            state.weights,
            EscrowProof.e(state.weights.digest(), o),
            state.fixed.first,
            state.o);
    return new Sealed(in.session(), state, reply, statement);
  }

  /**
   * The terms of her own checks that hold her secrets, so that they take constant time:
   *
   * <pre>
   * Com(zc4; zc2) + c sum over Fresh of w_j Com(m_j + y_j - y~_j; rho_j)
   * Link(zc4 + c alpha~, zc3 + c u~*)
   * </pre>
   */
  private void checkTerms(Sealed done, Supplier<Sums.Sum> sums) {
    Commitment commit = done.state.commit;
    SlotRoles roles = commit.roles();
    Weights weights = done.state.weights;
    Scalar c = commit.choices().c();
    Shares added =
        new Shares(
            Sharing.minus(done.state.reply.shares().written(), commit.contribution().written()),
            List.of());
    Mask known =
        Lanes.fold(
            roles.fresh(),
            weights.w(),
            j -> commit.mask(j).plus(new Mask(added.masked(roles, j), Scalar.ZERO)));
    LinkScalars check = done.reply.checkLink();
    commit
        .shape()
        .generators()
        .com(
            sums.get(),
            Lanes.multiplyAdd(c, known.values(), check.listOrZeros(commit.shape().lanes())),
            c.multiplyAdd(known.blinding(), done.reply.zc2()));
    weights.link(manifest, roles, check.plus(c, commit.contribution().witness(weights)), sums);
  }

  /**
   * Those terms must be CheckCom + c sum w_j C_j, and CheckLink + c Fold. That shows her, and
   * nobody else, that the sealer added a sharing of zero.
   */
  private static void addOwnChecks(Checkable checkable, MultiScalar sum) {
    Responded state = checkable.done.state;
    Commitment commit = state.commit;
    List<Point> secret = checkable.secretSides;
    Scalar c = commit.choices().c();
    Scalar r = Scalar.random128();
    sum.add(r, state.fixed.checkCom.subtract(secret.getFirst()));
    for (int j : commit.roles().fresh()) {
      sum.add(r.multiply(c).multiply(state.weights.w(j)), commit.slotPoint(j));
    }
    if (commit.roles().hasEscrow()) {
      Scalar one = Scalar.random128();
      Scalar two = Scalar.random128();
      sum.add(one, state.fixed.checkLink.get(0).subtract(secret.get(1)));
      sum.add(two, state.fixed.checkLink.get(1).subtract(secret.get(2)));
      state.weights.fold(
          sum, commit.roles(), state.fixed.ciphertexts, one.multiply(c), two.multiply(c));
    }
  }
}
