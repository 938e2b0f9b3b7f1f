package org.quorate.lab.fuzz;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.quorate.lab.fixture.memory.LocalAuthority;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.lab.fuzz.Decoders.Decode;
import org.quorate.protocol.line.CastAck;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.OpenHeaders;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.masking.Authenticator;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.MaskRequest;
import org.quorate.protocol.masking.OpenReply;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.RelayFrame;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.masking.WrapKey;
import org.quorate.protocol.scheme.BallotScheme;

/** The decoders of a casting session's messages. */
final class CastingDecoders extends Samples {
  CastingDecoders() {
    super(3);
    Voter voter = BallotScheme.of(manifest).voter();
    VoterSession session = voter.begin(election.key(2), 1);
    List<LocalAuthority> authorities =
        IntStream.rangeClosed(1, 3)
            .mapToObj(j -> new LocalAuthority(manifest, j, election, election.secrets(j), random))
            .toList();
    LocalAuthority sealer = authorities.getFirst();
    WrapKey key = UnwrapKey.draw(1, random).getFirst().wrapKey();
    MaskOrder all = new MaskOrder(List.of(1, 2, 3), key);
    byte[] open =
        step(voter::open, session, new OpenRequest(7, all, new Ticket(1, 9, new byte[64])));
    Sealer.Opened opened = sealer.open(List.of(open)).getFirst();
    byte[] id = step(voter::takeOpen, session, opened.reply().encode());
    List<byte[]> asks =
        List.copyOf(step(voter::requestMasks, session, Unwrapped.orders(all.wanted())).values());
    byte[] mask = new byte[0];
    for (int j = 1; j <= 3; j++) {
      mask =
          authorities
              .get(j - 1)
              .masks(
                  List.of(
                      new MaskJob(
                          session.member(),
                          session.sealer(),
                          CastingRequest.decode(parameters, asks.get(j - 1)).session(),
                          null)))
              .getFirst();
      var _ = step(voter::takeMasks, session, Map.of(j, mask));
    }
    byte[] commit = step(voter::commit, session, new boolean[3]);
    byte[] committed = sealer.commit(List.of(opened.session()), List.of(commit)).getFirst();
    byte[] respond = step(voter::respond, session, committed);

    Authenticator authenticator = new Authenticator(manifest, 1, election);
    Decode request =
        input ->
            authenticator
                .authenticate(List.of(CastingRequest.decode(parameters, input)))
                .getFirst()
                .value();
    add("open", open, request);
    add("mask", asks.getFirst(), request);
    add("commit", commit, request);
    add("respond", respond, request);
    add(
        "open-order",
        open,
        input -> OpenRequest.of(parameters, CastingRequest.decode(parameters, input)));
    add(
        "mask-order",
        asks.getFirst(),
        input -> MaskRequest.of(parameters, CastingRequest.decode(parameters, input)));
    RelayFrame frame = new RelayFrame(2, List.of(opened.job(2, key), new MaskJob(2, 2, id, key)));
    List<byte[]> wrapped = sealer.notes(frame.jobs());
    canonical(
        "relay-frame", frame, RelayFrame::encode, input -> RelayFrame.decode(parameters, input));
    canonical(
        "relay-reply",
        new RelayFrame.Reply(List.of(1, 3), wrapped),
        RelayFrame.Reply::encode,
        input -> frame.decodeReply(parameters, input));
    canonical(
        "greeting",
        new Greeting(new Ticket(1, 9, new byte[64]), List.of(2), new byte[5]),
        Greeting::encode,
        input -> Greeting.decode(parameters, input));
    canonical(
        "ticket-header",
        new Ticket(1, 9, new byte[64]),
        ticket -> OpenHeaders.encode(ticket).getBytes(US_ASCII),
        input -> OpenHeaders.ticket(parameters, new String(input, US_ASCII)));
    canonical("ack", CastAck.NO_BOARD, CastAck::encode, CastAck::decode);
    canonical(
        "mask-note",
        new MaskNote(List.of(1, 3), mask),
        MaskNote::encode,
        input -> MaskNote.decode(parameters, input));
    canonical(
        "delivery",
        new Delivery(opened.reply().encode(), new TreeMap<>(Map.of(1, mask, 3, mask))),
        Delivery::encode,
        input -> Delivery.decode(parameters, CastingRequest.Step.OPEN, input));
    canonical(
        "open-reply",
        opened.reply(),
        OpenReply::encode,
        input -> OpenReply.decode(parameters.allPapers(), input));
    canonical(
        "mask-reply",
        MaskReply.decode(parameters.allPapers(), mask),
        MaskReply::encode,
        input -> MaskReply.decode(parameters.allPapers(), input));
  }

  private static <I, O> O step(
      Function<List<Voter.In<I>>, List<Step<O>>> step, VoterSession session, I value) {
    return step.apply(List.of(new Voter.In<>(session, value))).getFirst().value();
  }
}
