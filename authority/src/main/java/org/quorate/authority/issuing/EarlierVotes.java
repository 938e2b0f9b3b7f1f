package org.quorate.authority.issuing;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.line.Greeting;

/** Asks the board whether a member's code has voted or been revoked. */
record EarlierVotes(Authority self, BoardRelay board) {
  /**
   * Gives what to make of her answer: the proof in its place, a note that nothing was found, or no
   * change if the board has not said. It never fails.
   */
  CompletableFuture<UnaryOperator<Response>> lookUp(int member) {
    return board.finder().apply(member).handle((reply, _) -> outcome(member, reply));
  }

  private UnaryOperator<Response> outcome(int member, @Nullable Response reply) {
    if (reply != null && reply.status() == 404) {
      return answer ->
          answer.status() == 200
              ? answer.withHeader(Greeting.LOOK_UP_HEADER, Greeting.NO_BALLOT)
              : answer;
    }
    return reply != null && isProof(member, reply)
        ? _ -> Response.bytes(reply.status() == 200 ? 409 : 403, reply.body()).thenClose()
        : UnaryOperator.identity();
  }

  /** It checks the proof, or one lying replica could spoil her visit. */
  private boolean isProof(int member, Response reply) {
    if (reply.status() != 200 && reply.status() != 403) {
      return false;
    }
    try {
      Proven proven = Proven.decode(reply.body());
      byte[] entry = proven.entry();
      if (reply.status() == 200
          ? Entry.kind(entry) != Entry.Kind.BALLOT || Entry.member(entry) != member
          : Amendment.claimed(entry).revoke() != member) {
        return false;
      }
      var _ = proven.verify(self.manifest().policy());
      return true;
    } catch (IllegalArgumentException unproven) {
      return false;
    }
  }
}
