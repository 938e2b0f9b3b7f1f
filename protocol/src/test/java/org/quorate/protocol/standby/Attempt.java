package org.quorate.protocol.standby;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.Authentic;
import org.quorate.protocol.masking.Authenticator;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.MaskRequest;
import org.quorate.protocol.masking.SealReply;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;

/** One session between real parties, a step at a time, so that a test can change any message. */
final class Attempt {
  static final int SEALER = 2;

  final Rehearsal election;
  final Manifest manifest;
  final MemberKey key;
  final StandbyVoter voter;
  final VoterSession session;
  final Sealer sealer;
  final Sealer.Opened opened;
  final byte[] openRequest;
  final List<byte[]> maskRequests;

  Attempt(int member) {
    this(Fixtures.ELECTION, member);
  }

  /** Runs step 1. */
  Attempt(Rehearsal election, int member) {
    this.election = election;
    manifest = election.manifest();
    key = election.key(member);
    voter = new StandbyVoter(manifest);
    session = voter.begin(key, SEALER);
    sealer = BallotScheme.of(manifest).sealer(SEALER, election, election.secrets(SEALER));
    openRequest = step(voter::open, Unwrapped.open(1, SEALER)).value();
    opened = sealer.open(List.of(authentic(SEALER, openRequest).value())).getFirst().value();
    var _ = step(voter::takeOpen, opened.reply().encode()).value();
    maskRequests =
        List.copyOf(
            step(voter::requestMasks, Unwrapped.orders(session.missing())).value().values());
  }

  <I, O> Step<O> step(Function<List<Voter.In<I>>, List<Step<O>>> step, I value) {
    return step.apply(List.of(new Voter.In<>(session, value))).getFirst();
  }

  Result<Authentic> authentic(int authority, byte[] request) {
    return new Authenticator(manifest, authority, election)
        .authenticate(List.of(decode(request)))
        .getFirst();
  }

  CastingRequest decode(byte[] request) {
    return CastingRequest.decode(manifest.parameters(), request);
  }

  MaskReply mask(int authority) {
    CastingRequest request =
        authentic(authority, maskRequests.get(authority - 1)).value().request();
    byte[] note =
        note(authority, MaskRequest.of(manifest.parameters(), request).job(request)).value();
    return MaskReply.decode(
        manifest.parameters().allPapers(), MaskNote.decode(manifest.parameters(), note).mask());
  }

  Result<byte[]> note(int authority, MaskJob job) {
    return BallotScheme.of(manifest)
        .issuer(authority, election.secrets(authority))
        .issue(List.of(job), (_, mask) -> Unwrapped.note(mask))
        .getFirst();
  }

  List<Blame> take(int authority, MaskReply reply) {
    return step(voter::takeMasks, Map.of(authority, reply.encode())).value();
  }

  /** Returns the authorities whose slots came out clear. */
  List<Integer> standby(Set<Integer> authorities) {
    opened.session().goWithout(authorities);
    session.wantStandby(authorities);
    byte[] proofs = election.standbyProofs(key.member(), authorities).encode();
    return step(voter::takeStandby, proofs).value();
  }

  /** Fills the slots that are left with honest masks, and returns her commit request. */
  byte[] commit(boolean[] answers) {
    Map<Integer, byte[]> masks = new TreeMap<>();
    session.missing().forEach(j -> masks.put(j, mask(j).encode()));
    var _ = step(voter::takeMasks, masks).value();
    return step(voter::commit, answers).value();
  }

  Sealer.Call call(byte[] request) {
    return new Sealer.Call(opened.session(), authentic(SEALER, request).value());
  }

  Result<CommitReply> sendCommit(byte[] request) {
    return sealer.commit(List.of(call(request))).getFirst();
  }

  Step<byte[]> respond(CommitReply reply) {
    return step(voter::respond, reply.encode());
  }

  /** Runs up to her respond request. */
  byte[] response(boolean[] answers) {
    return respond(sendCommit(commit(answers)).value()).value();
  }

  Result<StandbySealReply> sendResponse(byte[] request) {
    Result<SealReply> reply = sealer.respond(List.of(call(request))).getFirst();
    return reply.ok()
        ? Result.of((StandbySealReply) reply.value())
        : Result.refused(reply.refusal(), reply.cause());
  }

  Step<byte[]> finish(SealReply reply) {
    return step(voter::finish, reply.encode());
  }

  /** Runs the rest honestly. */
  byte[] ballot(boolean[] answers) {
    return finish(sendResponse(response(answers)).value()).value();
  }

  /** The same request with another body, signed by her, as a voter who cheats would send it. */
  byte[] withBody(byte[] request, byte[] body) {
    CastingRequest old = decode(request);
    MemberMessage.Draft draft =
        CastingRequest.draft(key, old.step(), old.recipient(), old.session(), body);
    return MemberMessage.all(manifest, Label.REQUEST, List.of(draft)).getFirst();
  }
}
