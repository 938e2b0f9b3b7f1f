package org.quorate.lab.fuzz;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.quorate.base.ByteWriter;
import org.quorate.lab.fixture.memory.Program;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fixture.memory.RehearsalChannel;
import org.quorate.lab.fixture.memory.Transcript;
import org.quorate.lab.fixture.memory.Transcripts;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.escrow.EscrowCommit;
import org.quorate.protocol.escrow.EscrowCommitReply;
import org.quorate.protocol.escrow.EscrowResponse;
import org.quorate.protocol.escrow.EscrowSealReply;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.roll.MemberMessage;

/** The decoders of version 3's ballot and session, with and without an escrow slot. */
final class EscrowDecoders extends Samples {
  private final Map<String, byte[]> valid = new ConcurrentHashMap<>();

  EscrowDecoders() {
    Rehearsal current =
        Rehearsal.create(new Parameters(3, 2, Rehearsal.EVERY_KIND, 5, 5, 3), random);
    session(current, "escrow-0-", Set.of());
    session(current, "escrow-1-", Set.of(2));
  }

  private void session(Rehearsal current, String prefix, Set<Integer> absent) {
    Transcript.Setup setup =
        new Transcript.Setup(
            current.manifest(), current.credential(1), Program.PLAIN, noise(32), 1);
    BallotShape shape = setup.shape();
    Parameters own = shape.parameters();
    Transcript session =
        Transcripts.record(setup, shape.layout().unmarked(), new RehearsalChannel(current, absent));
    Transcript.Exchange commit = session.exchanges().get(1);
    Transcript.Exchange respond = session.exchanges().get(2);
    boolean escrow = !absent.isEmpty();
    canonical(
        prefix + "commit",
        CastingRequest.decode(own, commit.request()).body(),
        input -> EscrowCommit.decode(shape, input).encode());
    canonical(
        prefix + "commit-reply",
        commit.reply(),
        input -> EscrowCommitReply.decode(shape, absent.size(), input).encode());
    canonical(
        prefix + "response",
        CastingRequest.decode(own, respond.request()).body(),
        input -> EscrowResponse.decode(shape, escrow, input).encode());
    canonical(
        prefix + "seal-reply",
        respond.reply(),
        input -> EscrowSealReply.decode(shape, escrow, input).encode());
    canonical(
        prefix + "ballot-layout",
        session.ballot(),
        input ->
            new ByteWriter()
                .raw(EscrowBallot.decode(own, input).unsigned())
                .raw(Arrays.copyOfRange(input, input.length - Sizes.SIGNATURE, input.length))
                .bytes());
    add(prefix + "ballot", session.ballot(), current::verified);
    // She signs each mutant, so that it reaches the points and the equations.
    byte[] unsigned = EscrowBallot.decode(own, session.ballot()).unsigned();
    add(
        prefix + "signed-ballot",
        unsigned,
        input -> {
          MemberMessage.Draft draft = new MemberMessage.Draft(current.key(1), input);
          Ballot ballot =
              current
                  .verified(
                      MemberMessage.all(current.manifest(), Label.BALLOT, List.of(draft))
                          .getFirst())
                  .ballot();
          // A saved corpus has another run's sample, so each session's first valid ballot stands.
          byte[] first =
              valid.computeIfAbsent(HexFormat.of().formatHex(ballot.name().id()), _ -> input);
          if (!Arrays.equals(input, first)) {
            throw new AssertionError("a changed ballot is valid");
          }
        });
  }

  private void canonical(String name, byte[] sample, UnaryOperator<byte[]> decodeThenEncode) {
    canonical(name, sample, bytes -> bytes, decodeThenEncode);
  }
}
