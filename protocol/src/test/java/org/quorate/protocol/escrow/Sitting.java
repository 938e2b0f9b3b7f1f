package org.quorate.protocol.escrow;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Answers;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.Authentic;
import org.quorate.protocol.masking.Authenticator;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.SealReply;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;

/** One session between real parties, a step at a time, so that a test can change any message. */
final class Sitting {
  static final int SEALER = 2;

  /** Three lanes of two answers. */
  static final Rehearsal ELECTION = election(3);

  static final Manifest MANIFEST = ELECTION.manifest();
  static final BallotShape SHAPE = MANIFEST.parameters().shape(0);
  static final boolean[] ANSWERS = Answers.parse("101100", 6);
  static final Set<Integer> NONE = Set.of();
  static final Set<Integer> ONE = Set.of(5);
  static final Set<Integer> THREE = Set.of(1, 4, 7);

  private static final BallotScheme SCHEME = BallotScheme.of(MANIFEST);

  final Rehearsal election;
  final Manifest manifest;
  final Set<Integer> absent;
  final Voter voter;
  final VoterSession session;
  final Sealer sealer;
  final byte[] openRequest;
  final Sealer.Opened opened;
  final SessionName name;

  /** The mask replies that she will take. A test may change them before her commit. */
  final Map<Integer, MaskReply> masks = new TreeMap<>();

  Sitting(Set<Integer> absent) {
    this(1, absent, Entropy.secure());
  }

  Sitting(int member, Set<Integer> absent, RandomGenerator random) {
    this(ELECTION, member, absent, random);
  }

  /** Runs steps 1 and 2, but for her taking the masks. */
  Sitting(Rehearsal election, int member, Set<Integer> absent, RandomGenerator random) {
    this.election = election;
    this.absent = absent;
    manifest = election.manifest();
    voter = BallotScheme.of(manifest).voter();
    sealer = BallotScheme.of(manifest).sealer(SEALER, election, election.secrets(SEALER));
    session = voter.begin(election.key(member), SEALER, random);
    openRequest = step(voter::open, Unwrapped.open(1, SEALER)).value();
    opened = sealer.open(List.of(authentic(election, openRequest))).getFirst().value();
    name = opened.session().name();
    var _ = step(voter::takeOpen, opened.reply().encode()).value();
    for (int j : session.missing()) {
      if (!absent.contains(j)) {
        byte[] note = note(election, j, opened.job(j, null), mask -> mask);
        masks.put(
            j,
            MaskReply.decode(
                manifest.parameters().shape(member),
                MaskNote.decode(manifest.parameters(), note).mask()));
      }
    }
  }

  static Rehearsal election(int version) {
    return Rehearsal.create(
        new Parameters(7, 4, BallotLayout.plain(6), 2, 12, version), new Random(1));
  }

  /** None, one and the most. */
  static List<Set<Integer>> outages() {
    return List.of(NONE, ONE, THREE);
  }

  static byte[] note(int authority, MaskJob job, UnaryOperator<MaskReply> lie) {
    return note(ELECTION, authority, job, lie);
  }

  private static byte[] note(
      Rehearsal election, int authority, MaskJob job, UnaryOperator<MaskReply> lie) {
    return BallotScheme.of(election.manifest())
        .issuer(authority, election.secrets(authority))
        .issue(List.of(job), (_, mask) -> Unwrapped.note(lie.apply(mask)))
        .getFirst()
        .value();
  }

  static Authentic authentic(byte[] request) {
    return authentic(ELECTION, request);
  }

  private static Authentic authentic(Rehearsal election, byte[] request) {
    CastingRequest decoded = CastingRequest.decode(election.manifest().parameters(), request);
    return new Authenticator(election.manifest(), decoded.recipient(), election)
        .authenticate(List.of(decoded))
        .getFirst()
        .value();
  }

  static byte[] body(byte[] request) {
    return CastingRequest.decode(MANIFEST.parameters(), request).body();
  }

  static List<Result<VerifiedBallot>> verify(List<byte[]> entries) {
    return SCHEME.verifier(ELECTION).verify(entries);
  }

  static List<Scalar> shifted(List<Scalar> scalars, int index, Scalar by) {
    List<Scalar> changed = new ArrayList<>(scalars);
    changed.set(index, changed.get(index).add(by));
    return changed;
  }

  static MaskReply shifted(MaskReply real, int lane, Scalar by) {
    return new MaskReply(
        real.serial(),
        shifted(real.mask(), lane, by),
        real.rho(),
        real.commitment(),
        real.signature());
  }

  static List<Point> points(List<byte[]> encoded) {
    return encoded.stream().map(Point::decode).toList();
  }

  <I, O> Step<O> step(Function<List<Voter.In<I>>, List<Step<O>>> step, I value) {
    return step.apply(List.of(new Voter.In<>(session, value))).getFirst();
  }

  MaskReply mask(int authority) {
    return Objects.requireNonNull(masks.get(authority));
  }

  /** M_j and r_j. */
  Mask wholeMask(int authority) {
    return Mask.fresh(manifest, election.secrets(authority), name, mask(authority).serial());
  }

  /** Gives her the masks, and returns whom she blames. */
  List<Blame> takeMasks() {
    Map<Integer, byte[]> encoded = new TreeMap<>();
    masks.forEach((j, mask) -> encoded.put(j, mask.encode()));
    return step(voter::takeMasks, encoded).value();
  }

  byte[] commit() {
    var _ = takeMasks();
    return step(voter::commit, ANSWERS).value();
  }

  Sealer.Call call(byte[] request) {
    return new Sealer.Call(opened.session(), authentic(election, request));
  }

  Result<CommitReply> sendCommit(byte[] request) {
    return sealer.commit(List.of(call(request))).getFirst();
  }

  Step<byte[]> respond(CommitReply reply) {
    return step(voter::respond, reply.encode());
  }

  /** Runs up to her respond request. */
  byte[] response() {
    return respond(sendCommit(commit()).value()).value();
  }

  Result<SealReply> sendResponse(byte[] request) {
    return sealer.respond(List.of(call(request))).getFirst();
  }

  Step<byte[]> finish(SealReply reply) {
    return step(voter::finish, reply.encode());
  }

  /** Runs the rest honestly. */
  byte[] ballot() {
    return finish(sendResponse(response()).value()).value();
  }

  /** A request with any body, signed by her. */
  byte[] request(CastingRequest.Step step, byte[] body) {
    return MemberMessage.all(manifest, Label.REQUEST, List.of(session.toSealer(name, step, body)))
        .getFirst();
  }
}
