package org.quorate.boardclient.posting;

import java.util.Arrays;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Receipt;

/**
 * What a replica's answer to a posted ballot is worth.
 *
 * @param position of the entry that it proves, and {@code headSize} of the head; or both 0
 */
record BoardAnswer(Kind kind, long position, long headSize) {
  enum Kind {
    /** Her receipt, her earlier ballot or her revocation. It is final. */
    PROOF,
    /** The close, or an invalid ballot. It is final from f + 1 replicas. */
    CLOSED,
    INVALID,
    /** The log does not take this ballot at present, whatever its load. */
    EARLY,
    BUSY,
    /** No honest replica gives it. */
    FALSE
  }

  static BoardAnswer of(Kind kind) {
    return new BoardAnswer(kind, 0, 0);
  }

  static BoardAnswer check(Response reply, int member, byte[] ballot, Policy policy) {
    try {
      return switch (reply.status()) {
        case 200 -> proof(Receipt.verify(reply.body(), ballot, policy));
        case 403, 409, 410 -> proven(reply, member, ballot, policy);
        case 422 -> of(Kind.INVALID);
        default -> of(reply.headers().containsKey(BallotPoster.EARLY) ? Kind.EARLY : Kind.BUSY);
      };
    } catch (IllegalArgumentException unproven) {
      return of(Kind.FALSE);
    }
  }

  private static BoardAnswer proof(Receipt receipt) {
    return new BoardAnswer(Kind.PROOF, receipt.index(), receipt.head().size());
  }

  private static BoardAnswer proven(Response reply, int member, byte[] ballot, Policy policy) {
    Proven proven = Proven.decode(reply.body());
    Receipt receipt = proven.verify(policy);
    if (reply.status() == 410) {
      return of(Entry.kind(proven.entry()) == Entry.Kind.CLOSE ? Kind.CLOSED : Kind.FALSE);
    }
    boolean hers =
        switch (LogEvent.of(proven.entry())) {
          case LogEvent.Cast(int voter) ->
              reply.status() == 409 && voter == member && !Arrays.equals(proven.entry(), ballot);
          case LogEvent.Amended(int revoked, int _) -> reply.status() == 403 && revoked == member;
          default -> false;
        };
    return hers ? proof(receipt) : of(Kind.FALSE);
  }
}
