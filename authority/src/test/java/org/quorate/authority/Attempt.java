package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.Step;
import org.quorate.protocol.Voter;
import org.quorate.protocol.VoterSession;
import org.quorate.wire.Response;

/** One booth session from the voter's side, a message at a time. */
final class Attempt {
  /** Posts to an authority. */
  interface Wire {
    Response post(int authority, String path, byte[] body);
  }

  private final Voter voter;
  private final VoterSession session;
  private final Wire wire;
  private List<byte[]> maskRequests = List.of();

  Attempt(Fixture fixture, int member, int sealer, Wire wire) {
    this.voter = new Voter(fixture.manifest);
    this.session = voter.begin(fixture.key(member), sealer);
    this.wire = wire;
  }

  byte[] openRequest(byte[] nonce) {
    return only(voter.open(in(nonce)));
  }

  /** Sends a request to the sealer, which must accept it. */
  byte[] ask(String path, byte[] request) {
    return accepted(wire.post(session.sealer(), path, request));
  }

  List<byte[]> maskRequests(byte[] openReply) {
    maskRequests = only(voter.requestMasks(in(openReply)));
    return maskRequests;
  }

  /** Gathers every mask and makes the commit. */
  byte[] commitRequest(byte[] openReply) {
    Map<Integer, byte[]> masks = new HashMap<>();
    for (byte[] request : maskRequests(openReply)) {
      int authority = masks.size() + 1;
      masks.put(authority, accepted(wire.post(authority, "/mask", request)));
    }
    assertEquals(List.of(), only(voter.takeMasks(in(masks))));
    return only(voter.commit(in(Fixture.answers(session.member()))));
  }

  byte[] respondRequest(byte[] commitReply) {
    return only(voter.respond(in(commitReply)));
  }

  /** The ballot, which the voter has verified. */
  byte[] finish(byte[] sealReply) {
    return only(voter.finish(in(sealReply)));
  }

  byte[] finishFrom(byte[] openReply) {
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
