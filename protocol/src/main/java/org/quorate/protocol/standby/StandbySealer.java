package org.quorate.protocol.standby;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.BitProof;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.Blinding;
import org.quorate.protocol.masking.CastingRequest.Step;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.SealReply;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.SealerSession;
import org.quorate.protocol.masking.SealerSession.BeforeCommit;
import org.quorate.protocol.roll.PublicFiles;

/** The sealer of versions 1 and 2. It never sees her masked shares. */
public final class StandbySealer extends Sealer {

  private record Parsed(SealerSession session, CommitRequest commit) {}

  private record Taken(
      SealerSession session, CommitRequest commit, List<Point> first, BeforeCommit secrets) {
    Residues.Question question() {
      return new Residues.Question(session.name(), secrets.k(), commit.slots(), commit.residues());
    }
  }

  private record Checked(Taken taken, Residues residues) {}

  private record Pending(
      Scalar seed, Challenge challenge, Scalar s, Point x, Point y, byte[] challengeHash)
      implements SealerSession.BeforeResponse {}

  private record Answered(Pending state, Blinding blinding, Responses responses, Scalar c) {}

  private final Manifest manifest;
  private final PublicFiles files;

  /** For each coefficient of a sharing of zero, Bind of the shares that it alone gives. */
  private final List<FixedBase> zeroShares = new ArrayList<>();

  public StandbySealer(
      Manifest manifest,
      int authority,
      PublicFiles files,
      AuthoritySecrets secrets,
      RandomGenerator random) {
    super(manifest, authority, secrets, random);
    this.manifest = manifest;
    this.files = files;
    int count = Sharing.coefficients(manifest.parameters());
    Sums sums = new Sums();
    for (int i = 0; i < count; i++) {
      List<Scalar> unit = new ArrayList<>(Collections.nCopies(count, Scalar.ZERO));
      unit.set(i, Scalar.ONE);
      manifest.generators().bind(sums.next(), manifest.sharing().shareZero(unit), Scalar.ZERO);
    }
    for (Point point : sums.evaluate()) {
      zeroShares.add(FixedBase.of(point));
    }
  }

  @Override
  public List<Result<CommitReply>> commit(List<Call> calls) {
    StagedBatch<Taken> taken =
        StagedBatch.of(calls)
            .each(this::parseCommit)
            .decode(
                parsed -> parsed.commit.first().points(),
                (p, first) -> new Taken(p.session, p.commit, first, p.session.takeForCommit()));
    return Residues.check(manifest, taken, Taken::question, Checked::new)
        .combine(this::commitTerms, this::committed)
        .results();
  }

  @Override
  public List<Result<SealReply>> respond(List<Call> calls) {
    return StagedBatch.of(calls)
        .each(this::answer)
        .check(
            (a, sum) ->
                BitProof.equation(
                        manifest.parameters().allPapers(),
                        a.state.challenge().e(),
                        a.state.x(),
                        a.state.y(),
                        a.responses)
                    .terms()
                    .accept(sum),
            _ -> Refusal.INVALID.because("the response fails the bit equation"))
        .together(this::seal, StandbySealer::sealed)
        .results();
  }

  private Parsed parseCommit(Call call) {
    CommitRequest commit = CommitRequest.decode(manifest.parameters(), body(call, Step.COMMIT));
    call.session().requireSlots(commit.slots());
    List<Integer> clear = CommitRequest.clear(commit.slots());
    for (int i = 0; i < clear.size(); i++) {
      int j = clear.get(i);
      if (!commit
          .wrongTables()
          .get(i)
          .showsWrongEntry(manifest, files, call.session().member(), j)) {
        throw Refusal.INVALID.because("nothing shows that authority " + j + "'s table is wrong");
      }
    }
    return new Parsed(call.session(), commit);
  }

  /** T, X, Y and Z, or nothing if a residue differs. */
  private void commitTerms(Checked checked, Supplier<Sums.Sum> sums) {
    if (!checked.residues.wrong().isEmpty()) {
      return;
    }
    Taken taken = checked.taken;
    Blinding blinding = blinding(taken.secrets.seed());
    Generators.dot(sums.get().add(taken.first.getFirst()), delta(blinding), zeroShares)
        .add(tau(blinding), manifest.generators().h);
    for (int i = 1; i < FirstMove.POINTS; i++) {
      sums.get().add(taken.first.get(i)).add(taken.secrets.added().get(i - 1));
    }
  }

  private CommitReply committed(Checked checked, List<Point> points) {
    Taken taken = checked.taken;
    if (!checked.residues.wrong().isEmpty()) {
      taken.session.end();
      return new CommitReply.Mismatch(taken.secrets.k());
    }
    FirstMove first = FirstMove.of(points);
    Challenge challenge = Challenge.of(manifest, taken.session.name(), taken.commit.slots(), first);
    taken.session.awaitResponse(
        new Pending(
            taken.secrets.seed(),
            challenge,
            challenge.weigh(checked.residues.sigmas()),
            points.get(1),
            points.get(2),
            taken.commit.challengeHash()));
    return new StandbyCommitReply(first, taken.secrets.n().encode());
  }

  private Answered answer(Call call) {
    RespondRequest request = RespondRequest.decode(manifest.parameters(), body(call, Step.RESPOND));
    Pending state = (Pending) call.session().takeForResponse();
    request.challenge().requireHash(manifest, call.session().name(), state.challengeHash());
    Blinding blinding = blinding(state.seed());
    Responses responses =
        blinding.complete(
            manifest.parameters().allPapers(),
            request.responses(),
            state.challenge().e(),
            state.s());
    return new Answered(state, blinding, responses, request.challenge().c());
  }

  private List<byte[]> seal(List<Answered> all) {
    List<byte[]> statements = new ArrayList<>(all.size());
    all.forEach(a -> statements.add(a.state.challenge().sealStatement(manifest, a.responses)));
    return seals(statements);
  }

  private static SealReply sealed(Answered answered, byte[] seal) {
    Blinding blinding = answered.blinding;
    Scalar u = answered.c.multiplyAdd(answered.state.s(), blinding.nu());
    return new StandbySealReply(answered.responses, u, tau(blinding), delta(blinding), seal);
  }

  private Blinding blinding(Scalar seed) {
    return Blinding.from(manifest, manifest.parameters().allPapers(), seed, 1 + zeroShares.size());
  }

  private static Scalar tau(Blinding blinding) {
    return blinding.more().getFirst();
  }

  /** Coefficients 1 to t - 1 of a sharing of zero. */
  private static List<Scalar> delta(Blinding blinding) {
    return List.copyOf(blinding.more().subList(1, blinding.more().size()));
  }
}
