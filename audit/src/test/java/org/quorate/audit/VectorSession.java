package org.quorate.audit;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.quorate.lab.fixture.memory.Tape;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.escrow.MarkedSession;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.scheme.BallotScheme;

/** A session from fixed random bytes. */
final class VectorSession {
  static final Set<Integer> AWAY = Set.of(4, 5);

  /** Takes each request under its name, and gives the reply. */
  interface Authorities {
    byte[] ask(String request, String reply, CastingRequest.Step step, int authority, byte[] bytes);
  }

  private final Manifest manifest;
  private final Voter voter;
  private final VoterSession session;
  final UnwrapKey key;

  VectorSession(Manifest manifest, String code, int sealer, String keyRandom, String commitRandom) {
    this.manifest = manifest;
    voter = BallotScheme.of(manifest).voter();
    MemberKey member =
        MemberKey.derive(manifest, List.of(Credential.parse(manifest, code))).getFirst();
    session = voter.begin(member, sealer, new Tape(HexFormat.of().parseHex(commitRandom)));
    key = UnwrapKey.draw(1, new Tape(HexFormat.of().parseHex(keyRandom))).getFirst();
  }

  /** Returns her ballot. */
  byte[] cast(String answers, Ticket ticket, Authorities authorities) {
    byte[] respond = response(answers, ticket, authorities);
    return step(
        voter::finish,
        authorities.ask(
            "respond_request",
            "seal_reply",
            CastingRequest.Step.RESPOND,
            session.sealer(),
            respond));
  }

  MarkedSession marked(String answers, Ticket ticket, Authorities authorities) {
    var _ = response(answers, ticket, authorities);
    return new MarkedSession(manifest, session);
  }

  private byte[] response(String answers, Ticket ticket, Authorities authorities) {
    Parameters parameters = manifest.parameters();
    int sealer = session.sealer();
    List<Integer> wanted = session.missing();
    OpenRequest open = new OpenRequest(1, new MaskOrder(wanted, key.wrapKey()), ticket);
    byte[] reply =
        authorities.ask(
            "open_request",
            "open_delivery",
            CastingRequest.Step.OPEN,
            sealer,
            step(voter::open, open));
    Delivery opened = Delivery.decode(parameters, CastingRequest.Step.OPEN, reply);
    var _ = step(voter::takeOpen, opened.openReply());
    take(opened);
    byte[] commit =
        step(voter::commit, AnswerText.parse(parameters.shape(session.member()).layout(), answers));
    reply =
        authorities.ask(
            "commit_request", "commit_reply", CastingRequest.Step.COMMIT, sealer, commit);
    return step(voter::respond, reply);
  }

  private void take(Delivery delivery) {
    Map<Integer, byte[]> masks = new TreeMap<>();
    step(voter::unwrap, new Voter.Wrapped(key, delivery.notes()))
        .forEach((j, note) -> masks.put(j, MaskNote.decode(manifest.parameters(), note).mask()));
    var _ = step(voter::takeMasks, masks);
  }

  private <I, O> O step(Function<List<Voter.In<I>>, List<Step<O>>> step, I value) {
    return step.apply(List.of(new Voter.In<>(session, value))).getFirst().value();
  }
}
