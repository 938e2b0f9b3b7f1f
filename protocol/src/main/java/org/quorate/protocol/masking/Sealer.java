package org.quorate.protocol.masking;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.Challenge;
import org.quorate.protocol.ballot.FirstMove;
import org.quorate.protocol.ballot.Proof;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.CastingRequest.Step;
import org.quorate.protocol.masking.SealerSession.BeforeCommit;
import org.quorate.protocol.masking.SealerSession.BeforeResponse;
import org.quorate.protocol.roll.PublicFiles;

/**
 * Steps 1, 3 and 4 on the sealer's side: it re-randomises a voter's shares and proof without
 * learning her answers. A malformed or misdirected request leaves its session as it was.
 *
 * <p>The caller keeps the sessions, and gets the masks that an open request orders.
 */
public final class Sealer {
  /** A new session, and the reply that tells the voter of it. */
  public record Opened(SealerSession session, OpenReply reply) {}

  /** A request, and the member's live session. */
  public record Call(SealerSession session, Authentic request) {}

  private record Parsed(SealerSession session, CommitRequest commit) {}

  private record Taken(
      SealerSession session, CommitRequest commit, List<Point> first, BeforeCommit secrets) {
    Residues.Question question() {
      return new Residues.Question(session.name(), secrets.k(), commit.slots(), commit.residues());
    }
  }

  private record Checked(Taken taken, Residues residues) {}

  private record Answered(BeforeResponse state, Blinding blinding, Responses responses, Scalar c) {}

  private final Manifest manifest;
  private final int authority;
  private final PublicFiles files;
  private final AuthoritySecrets secrets;
  private final PreparedSession.Maker maker;
  private final BlockingQueue<PreparedSession> stock = new LinkedBlockingQueue<>();

  public Sealer(Manifest manifest, int authority, PublicFiles files, AuthoritySecrets secrets) {
    this(manifest, authority, files, secrets, Entropy.secure());
  }

  /**
   * Draws each session's k and then its seed from a generator, which must be secure for real use.
   */
  public Sealer(
      Manifest manifest,
      int authority,
      PublicFiles files,
      AuthoritySecrets secrets,
      RandomGenerator random) {
    this.manifest = manifest;
    this.authority = authority;
    this.files = files;
    this.secrets = secrets.requireOf(manifest.definition(), authority);
    this.maker = new PreparedSession.Maker(manifest, random);
  }

  /** Does most of the arithmetic for so many future sessions. */
  public void prepare(int count) {
    stock.addAll(maker.make(count));
  }

  /** How many sessions are prepared and unused. */
  public int prepared() {
    return stock.size();
  }

  /** Step 1. It prepares whatever sessions are not in stock. */
  public List<Result<Opened>> open(List<Authentic> requests) {
    return StagedBatch.of(requests)
        .each(authentic -> authentic.expect(Step.OPEN, authority))
        .together(all -> take(all.size()), this::opened)
        .results();
  }

  /** Step 3. The first well-formed commit consumes k, by revealing it or by dropping it. */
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

  /**
   * Step 4. It ends the session, and releases nothing unless c opens and the bit equation holds.
   */
  public List<Result<SealReply>> respond(List<Call> calls) {
    return StagedBatch.of(calls)
        .each(this::answer)
        .check(
            (a, sum) ->
                Proof.addBits(
                    sum, manifest, a.state.challenge().e(), a.state.x(), a.state.y(), a.responses),
            _ -> Refusal.INVALID.because("the response fails the bit equation"))
        .together(this::seal, Sealer::sealed)
        .results();
  }

  private List<PreparedSession> take(int count) {
    List<PreparedSession> taken = new ArrayList<>(count);
    stock.drainTo(taken, count);
    taken.addAll(maker.make(count - taken.size()));
    return taken;
  }

  private Opened opened(CastingRequest request, PreparedSession prepared) {
    SessionName name =
        new SessionName(request.member(), authority, prepared.reply().session().clone());
    return new Opened(new SealerSession(name, prepared.secrets()), prepared.reply());
  }

  private Parsed parseCommit(Call call) {
    byte[] body = own(call, Step.COMMIT).body();
    CommitRequest commit = CommitRequest.decode(manifest.parameters(), body);
    call.session.requireSlots(commit.slots());
    List<Integer> clear = CommitRequest.clear(commit.slots());
    for (int i = 0; i < clear.size(); i++) {
      int j = clear.get(i);
      if (!commit.wrongTables().get(i).showsWrongEntry(manifest, files, call.session.member(), j)) {
        throw Refusal.INVALID.because("nothing shows that authority " + j + "'s table is wrong");
      }
    }
    return new Parsed(call.session, commit);
  }

  /** T, X, Y and Z, or nothing if a residue differs. */
  private void commitTerms(Checked checked, Supplier<Sums.Sum> sums) {
    for (int i = 0; i < FirstMove.POINTS && checked.residues.wrong().isEmpty(); i++) {
      sums.get().add(checked.taken.first.get(i)).add(checked.taken.secrets.added().get(i));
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
        new BeforeResponse(
            taken.secrets.seed(),
            challenge,
            challenge.weigh(checked.residues.sigmas()),
            points.get(1),
            points.get(2),
            taken.commit.challengeHash()));
    return new CommitReply.Accepted(first, taken.secrets.n());
  }

  private Answered answer(Call call) {
    RespondRequest request =
        RespondRequest.decode(manifest.parameters(), own(call, Step.RESPOND).body());
    BeforeResponse state = call.session.takeForResponse();
    byte[] hash =
        CommitRequest.hashChallenge(manifest, call.session.name(), request.c(), request.salt());
    if (!MessageDigest.isEqual(hash, state.challengeHash())) {
      throw Refusal.INVALID.because("the response does not open the voter's challenge");
    }
    Blinding blinding = Blinding.from(manifest, state.seed());
    Responses hers = request.responses();
    Scalar e = state.challenge().e();
    Scalar cross = Scalar.ZERO;
    List<Scalar> f = hers.allF(manifest.parameters(), e);
    for (int q = 0; q < f.size(); q++) {
      cross = f.get(q).multiplyAdd(blinding.beta().get(q), cross);
    }
    Responses responses =
        new Responses(
            Sharing.plus(hers.f(), blinding.b()),
            hers.z1().add(blinding.xi().multiplyAdd(e, blinding.eta())).subtract(cross.add(cross)),
            hers.z2().add(blinding.zeta()).subtract(e.multiply(state.s())));
    return new Answered(state, blinding, responses, request.c());
  }

  private List<byte[]> seal(List<Answered> all) {
    List<byte[]> statements = new ArrayList<>(all.size());
    all.forEach(a -> statements.add(a.state.challenge().sealStatement(manifest, a.responses)));
    return List.of(secrets.signing().signAll(Label.SEAL.text(), statements));
  }

  private static SealReply sealed(Answered answered, byte[] seal) {
    Blinding blinding = answered.blinding;
    Scalar u = answered.c.multiplyAdd(answered.state.s(), blinding.nu());
    return new SealReply(
        answered.responses, u, blinding.tau(), List.copyOf(blinding.delta()), seal);
  }

  private CastingRequest own(Call call, Step step) {
    CastingRequest request = call.request.expect(step, authority);
    call.session.requireOwn(request);
    return request;
  }
}
