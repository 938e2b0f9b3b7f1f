package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.quorate.net.Response;
import org.quorate.protocol.CastingRequest;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskOrder;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.Step;
import org.quorate.protocol.UnwrapKey;
import org.quorate.protocol.Voter;
import org.quorate.protocol.VoterSession;

/** One casting session from the voter's side, a message at a time. */
public final class Attempt {
  /** Posts to an authority. */
  public interface Wire {
    Response post(int authority, String path, byte[] body);
  }

  private static final AtomicLong STAMPS = new AtomicLong();

  private final Voter voter;
  private final VoterSession session;
  private final Wire wire;
  private final Parameters parameters;

  public Attempt(Fixture fixture, int member, int sealer, Wire wire) {
    this.voter = new Voter(fixture.manifest);
    this.session = voter.begin(fixture.key(member), sealer);
    this.wire = wire;
    this.parameters = fixture.manifest.parameters();
  }

  /** Each open has a later stamp than all before it. */
  public byte[] openRequest() {
    return openRequest(OpenRequest.plain(STAMPS.incrementAndGet(), session.sealer()));
  }

  public byte[] openRequest(OpenRequest request) {
    return only(voter.open(in(request)));
  }

  /** Sends a request to the sealer, which must accept it. */
  public byte[] ask(String path, byte[] request) {
    return accepted(wire.post(session.sealer(), path, request));
  }

  /** Takes the reply to her open, and makes a mask request for every authority. */
  public List<byte[]> maskRequests(byte[] opened) {
    var _ =
        only(
            voter.takeOpen(
                in(Delivery.decode(parameters, CastingRequest.Step.OPEN, opened).openReply())));
    return List.copyOf(only(voter.requestMasks(in(MaskOrder.plain(session.missing())))).values());
  }

  /** The note in the reply to a plain mask request. */
  public static MaskNote noteIn(Parameters parameters, byte[] reply) {
    Delivery delivery = Delivery.decode(parameters, CastingRequest.Step.MASK, reply);
    return MaskNote.decode(parameters, delivery.notes().firstEntry().getValue());
  }

  /** Gathers every mask directly, and makes the commit. */
  public byte[] commitRequest(byte[] opened) {
    Map<Integer, byte[]> masks = new HashMap<>();
    for (byte[] request : maskRequests(opened)) {
      int authority = masks.size() + 1;
      masks.put(
          authority, noteIn(parameters, accepted(wire.post(authority, "/mask", request))).mask());
    }
    return commitRequest(masks);
  }

  /** Takes the reply to an open that ordered wrapped masks, and gives the notes that open. */
  public Map<Integer, MaskNote> unwrap(UnwrapKey key, byte[] opened) {
    Delivery delivery = Delivery.decode(parameters, CastingRequest.Step.OPEN, opened);
    var _ = only(voter.takeOpen(in(delivery.openReply())));
    Map<Integer, MaskNote> notes = new TreeMap<>();
    only(voter.unwrap(in(new Voter.Wrapped(key, delivery.notes()))))
        .forEach((j, note) -> notes.put(j, MaskNote.decode(parameters, note)));
    return notes;
  }

  public byte[] commitRequest(Map<Integer, byte[]> masks) {
    assertEquals(List.of(), only(voter.takeMasks(in(masks))));
    return only(voter.commit(in(Fixture.answers(session.member()))));
  }

  public byte[] respondRequest(byte[] commitReply) {
    return only(voter.respond(in(commitReply)));
  }

  /** The ballot, which the voter has verified. */
  public byte[] finish(byte[] sealReply) {
    return only(voter.finish(in(sealReply)));
  }

  public byte[] finishFrom(byte[] openReply) {
    return finish(ask("/respond", respondRequest(ask("/commit", commitRequest(openReply)))));
  }

  private <T> List<Voter.In<T>> in(T value) {
    return List.of(new Voter.In<>(session, value));
  }

  private static <T> T only(List<Step<T>> steps) {
    return steps.getFirst().value();
  }

  private static byte[] accepted(Response response) {
    assertEquals(200, response.status(), response::text);
    return response.body();
  }
}
