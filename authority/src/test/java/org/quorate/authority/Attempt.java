package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Entropy;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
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
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.scheme.BallotScheme;

/** One casting session from the voter's side, a message at a time. */
public final class Attempt {
  private static final AtomicLong STAMPS = new AtomicLong();

  public final UnwrapKey key = UnwrapKey.draw(1, Entropy.secure()).getFirst();

  private final Voter voter;
  private final VoterSession session;
  private final Function<Request, Response> sealer;
  private final Parameters parameters;

  public Attempt(
      Manifest manifest, MemberKey member, int number, Function<Request, Response> sealer) {
    this.voter = BallotScheme.of(manifest).voter();
    this.session = voter.begin(member, number);
    this.sealer = sealer;
    this.parameters = manifest.parameters();
  }

  /** An open that wants every mask, and has no ticket. */
  public byte[] openRequest() {
    return openRequest(order(IntStream.rangeClosed(1, 7).boxed().toList()), null);
  }

  /** Each open has a later stamp than all before it. */
  public byte[] openRequest(MaskOrder order, @Nullable Ticket ticket) {
    return only(voter.open(in(new OpenRequest(STAMPS.incrementAndGet(), order, ticket))));
  }

  public MaskOrder order(List<Integer> wanted) {
    return new MaskOrder(wanted, key.wrapKey());
  }

  /** Sends a request to the sealer, which must accept it. */
  public byte[] ask(String path, byte[] request) {
    Response response = sealer.apply(Request.post(path, request));
    assertEquals(200, response.status(), response::text);
    return response.body();
  }

  /** Takes the reply to her open, and gives the notes that open. */
  public Map<Integer, MaskNote> takeOpen(byte[] opened) {
    Delivery delivery = Delivery.decode(parameters, CastingRequest.Step.OPEN, opened);
    var _ = only(voter.takeOpen(in(delivery.openReply())));
    return unwrap(delivery);
  }

  public byte[] fetchRequest(int helper, List<Integer> wanted) {
    return only(voter.requestMasks(in(Map.of(helper, order(wanted))))).values().iterator().next();
  }

  public Map<Integer, MaskNote> takeFetched(byte[] reply) {
    return unwrap(Delivery.decode(parameters, CastingRequest.Step.MASK, reply));
  }

  public byte[] commitRequest(byte[] opened) {
    return commitRequest(takeOpen(opened));
  }

  /** Member i answers with the low bits of i. */
  public byte[] commitRequest(Map<Integer, MaskNote> notes) {
    Map<Integer, byte[]> masks = new HashMap<>();
    notes.forEach((j, note) -> masks.put(j, note.mask()));
    assertEquals(List.of(), only(voter.takeMasks(in(masks))));
    boolean[] answers = Fixture.answers(session.member());
    return only(
        voter.commit(
            in(Arrays.copyOf(answers, parameters.shape(session.member()).layout().answers()))));
  }

  public byte[] respondRequest(byte[] commitReply) {
    return only(voter.respond(in(commitReply)));
  }

  /** The ballot, which the voter has verified. */
  public byte[] finish(byte[] sealReply) {
    return only(voter.finish(in(sealReply)));
  }

  public byte[] finishFrom(byte[] openReply) {
    return finishWith(takeOpen(openReply));
  }

  public byte[] finishWith(Map<Integer, MaskNote> notes) {
    return finish(ask("/respond", respondRequest(ask("/commit", commitRequest(notes)))));
  }

  private Map<Integer, MaskNote> unwrap(Delivery delivery) {
    Map<Integer, MaskNote> notes = new TreeMap<>();
    only(voter.unwrap(in(new Voter.Wrapped(key, delivery.notes()))))
        .forEach((j, note) -> notes.put(j, MaskNote.decode(parameters, note)));
    return notes;
  }

  private <T> List<Voter.In<T>> in(T value) {
    return List.of(new Voter.In<>(session, value));
  }

  private static <T> T only(List<Step<T>> steps) {
    return steps.getFirst().value();
  }
}
