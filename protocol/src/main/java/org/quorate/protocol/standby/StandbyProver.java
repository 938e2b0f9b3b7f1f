package org.quorate.protocol.standby;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Schnorr;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.masking.Prover;
import org.quorate.protocol.masking.Voter.In;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.masking.VoterSession.Gathering;
import org.quorate.protocol.roll.MemberMessage;

/** The voter's arithmetic in versions 1 and 2. */
final class StandbyProver implements Prover {
  /**
   * She has sent her commit.
   *
   * @param x where the standby slots take their {@link Pads}
   * @param shares y~
   * @param residues R_j for each fresh slot, in order
   */
  record Committed(
      SessionName name,
      List<Padded> slots,
      Scalar x,
      boolean[] bits,
      Choices choices,
      List<Scalar> shares,
      List<Point> residues)
      implements VoterSession.State {
    List<Slot> publicSlots() {
      return slots.stream().map(Padded::slot).toList();
    }

    List<byte[]> encodedResidues() {
      return residues.stream().map(Point::encode).toList();
    }
  }

  /**
   * She has sent her response.
   *
   * @param points T, X, Y, Z and N
   */
  private record Responded(
      Committed commit, FirstMove first, List<Point> points, Challenge challenge)
      implements VoterSession.State {}

  private record Committing(
      VoterSession session,
      Gathering gathered,
      List<Padded> slots,
      Scalar x,
      boolean[] bits,
      Choices choices,
      List<Scalar> shares) {}

  private record Challenged(VoterSession session, Committed commit, StandbyCommitReply reply) {}

  private record Sealed(VoterSession session, Responded state, Scalar u, Proof proof) {}

  private record Checkable(Sealed finished, Schnorr.Equation seal) {}

  private final Manifest manifest;
  private final Parameters parameters;
  private final Generators bases;
  private final Sharing sharing;

  StandbyProver(Manifest manifest) {
    this.manifest = manifest;
    parameters = manifest.parameters();
    bases = manifest.generators();
    sharing = manifest.sharing();
  }

  @Override
  public StagedBatch<MemberMessage.Draft> commit(List<In<boolean[]>> answers) {
    return StagedBatch.of(answers)
        .each(this::share)
        .combine(this::commitTerms, this::commitRequest);
  }

  @Override
  public StagedBatch<MemberMessage.Draft> respond(
      List<In<byte[]>> replies, BiConsumer<VoterSession, List<Blame>> liars) {
    return StagedBatch.of(replies)
        .each(
            in -> {
              Committed commit = in.session().take(Committed.class);
              CommitReply reply = StandbyCommitReply.decode(in.value());
              if (reply instanceof CommitReply.Mismatch(Scalar k)) {
                liars.accept(
                    in.session(), Blame.forMismatch(commit.name(), k, () -> wrongMasks(commit, k)));
                throw Refusal.INVALID.because("a mask does not match its commitment");
              }
              return new Challenged(in.session(), commit, (StandbyCommitReply) reply);
            })
        .decode(StandbyProver::points, this::respondRequest);
  }

  @Override
  public StagedBatch<MemberMessage.Draft> finish(List<In<byte[]>> replies) {
    return StagedBatch.of(replies)
        .each(this::assemble)
        .pooled(
            finished -> List.of(finished.proof.seal(manifest)),
            MemberMessage::prepare,
            (finished, seal) -> new Checkable(finished, seal.getFirst().value()))
        .check(
            (checkable, sum) -> {
              // She checked the slots' signatures as they came.
              checkable.seal.addTo(sum);
              checkable.finished.proof.addEquations(sum);
              addMaskProof(checkable.finished, sum);
            },
            _ -> Refusal.INVALID.because("the sealed ballot or the proof of her masks is wrong"))
        .each(
            c ->
                new MemberMessage.Draft(
                    c.finished.session.key(), c.finished.proof.ballot().unsigned()));
  }

  private Committing share(In<boolean[]> in) {
    VoterSession session = in.session();
    boolean[] bits = parameters.layout().allBits(in.value());
    Gathering gathered = session.peek(Gathering.class);
    List<Padded> slots = session.takeSlots(0).values().stream().map(Padded::of).toList();
    Choices choices = Choices.draw(parameters, session.random());
    List<Scalar> masks = new ArrayList<>();
    Scalar x = Pads.x(manifest, gathered.name(), slots.stream().map(Padded::slot).toList());
    slots.forEach(slot -> masks.addAll(StandbyMasks.at(slot.pads(), x).values()));
    List<Scalar> shares =
        Sharing.plus(
            sharing.share(sharing.pack(Sharing.bits(bits)), choices.coefficients()), masks);
    return new Committing(session, gathered, slots, x, bits, choices, shares);
  }

  /** T~, X~, Y~ and Z~, and then each fresh slot's R_j. */
  private void commitTerms(Committing committing, Supplier<Sums.Sum> sums) {
    Choices choices = committing.choices;
    bases.bind(sums.get(), committing.shares, choices.tau());
    choices.witness(committing.bits).commit(bases, committing.gathered.blinders(), sums);
    bases.com(sums.get(), sharing.pack(choices.a()), choices.zeta());
    for (Padded slot : committing.slots) {
      if (slot.slot().isFresh()) {
        Mask minus = slot.pads().getFirst().times(Scalar.ONE.negate());
        bases.com(sums.get().add(slot.commitments().getFirst()), minus.values(), minus.blinding());
      }
    }
  }

  private MemberMessage.Draft commitRequest(Committing c, List<Point> points) {
    SessionName name = c.gathered.name();
    List<Point> residues = points.subList(FirstMove.POINTS, points.size());
    Committed commit = new Committed(name, c.slots, c.x, c.bits, c.choices, c.shares, residues);
    CommitRequest request =
        new CommitRequest(
            commit.publicSlots(),
            commit.encodedResidues(),
            FirstMove.of(points),
            c.choices.challenge().hash(manifest, name),
            CommitRequest.clear(commit.publicSlots()).stream()
                .map(j -> TableProof.of(manifest, c.session.key(), j))
                .toList());
    c.session.advance(commit);
    return c.session.toSealer(name, CastingRequest.Step.COMMIT, request.encode());
  }

  private List<Integer> wrongMasks(Committed commit, Scalar k) {
    Residues.Question question =
        new Residues.Question(commit.name(), k, commit.publicSlots(), commit.encodedResidues());
    return Residues.check(manifest, List.of(question)).getFirst().wrong();
  }

  private static List<byte[]> points(Challenged challenged) {
    List<byte[]> points = new ArrayList<>(challenged.reply.first().points());
    points.add(challenged.reply.n());
    return points;
  }

  private MemberMessage.Draft respondRequest(Challenged challenged, List<Point> points) {
    Committed commit = challenged.commit;
    Choices choices = commit.choices();
    FirstMove first = challenged.reply.first();
    Challenge challenge = Challenge.of(manifest, commit.name(), commit.publicSlots(), first);
    Scalar e = challenge.e();
    Scalar rho =
        challenge.weigh(
            commit.slots().stream()
                .map(s -> StandbyMasks.at(s.pads(), commit.x()).blinding())
                .toList());
    Responses responses =
        choices
            .witness(commit.bits())
            .respond(parameters.layout(), e, choices.zeta().subtract(e.multiply(rho)));
    challenged.session.advance(new Responded(commit, first, points, challenge));
    RespondRequest request = new RespondRequest(responses, choices.challenge());
    return challenged.session.toSealer(
        commit.name(), CastingRequest.Step.RESPOND, request.encode());
  }

  /** Builds the ballot from her own copies, and takes from the sealer only what it must supply. */
  private Sealed assemble(In<byte[]> in) {
    Responded state = in.session().take(Responded.class);
    StandbySealReply reply = StandbySealReply.decode(parameters, in.value());
    Committed commit = state.commit();
    StandbyBallot ballot =
        new StandbyBallot(
            commit.name().member(),
            commit.name().sealer(),
            commit.name().id(),
            commit.publicSlots(),
            state.first(),
            Sharing.plus(commit.shares(), sharing.shareZero(reply.delta())),
            commit.choices().tau().add(reply.tau()),
            reply.responses(),
            reply.seal());
    Commitments commitments =
        new Commitments(commit.slots().stream().map(Padded::commitments).toList(), commit.x());
    Proof proof = new Proof(manifest, ballot, state.challenge(), state.points(), commitments);
    return new Sealed(in.session(), state, reply.u(), proof);
  }

  /**
   * u H = N + c sum w_j R_j: it shows her, and nobody else, that her masks were those committed.
   */
  private void addMaskProof(Sealed finished, MultiScalar sum) {
    Committed commit = finished.state.commit();
    Scalar r = Scalar.random128();
    Scalar rc = r.multiply(commit.choices().c());
    sum.add(r.multiply(finished.u).negate(), bases.h).add(r, finished.state.points().getLast());
    List<Integer> fresh = Slot.authorities(commit.publicSlots(), Slot.Kind.FRESH);
    for (int i = 0; i < fresh.size(); i++) {
      Scalar weight = finished.state.challenge().weights().get(fresh.get(i) - 1);
      sum.add(rc.multiply(weight), commit.residues().get(i));
    }
  }
}
