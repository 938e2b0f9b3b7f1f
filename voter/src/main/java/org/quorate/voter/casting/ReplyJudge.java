package org.quorate.voter.casting;

import java.time.Instant;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.reading.NotCast;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.line.Greeting;
import org.quorate.tlog.Receipt;
import org.quorate.voter.visit.Answer;
import org.quorate.voter.visit.Ask;
import org.quorate.voter.visit.Verdict;

/**
 * Says what a reply about one member is worth, unless it is a step of her session.
 *
 * @param ballot what she posts, if she does
 */
record ReplyJudge(ClientParts parts, int member, byte @Nullable [] ballot) {
  /** Characters kept of a replica's explanation, which may be shown on a terminal. */
  private static final int MAX_CAUSE = 200;

  private static final Answer FAILED = new Answer.Failed();

  Answer judge(Ask ask, Response reply) {
    boolean post = ask instanceof Ask.Post;
    try {
      return switch (reply.status()) {
        case 200 ->
            ask instanceof Ask.Hello
                ? greeted(reply)
                : new Answer.Settled(
                    logged(
                        ballot != null && post
                            ? new Proven(ballot, reply.body())
                            : Proven.decode(reply.body())));
        case 409 -> new Answer.Settled(logged(Proven.decode(reply.body())));
        case 403 ->
            reply.type().equals(Response.TEXT)
                ? new Answer.Unrecognised()
                : new Answer.Settled(revoked(Proven.decode(reply.body())));
        case 410 -> new Answer.Refused(closed(Proven.decode(reply.body())));
        case NotCast.STATUS ->
            new Answer.Settled(
                closed(NotCast.decode(reply.body()).closedWithout(member, parts.policy())));
        case 404 -> ask instanceof Ask.LookUp ? new Answer.NoBallot() : FAILED;
        case 400, 413, 422 ->
            post ? new Answer.Refused(new Verdict.Invalid(printable(reply.text()))) : FAILED;
        case 421, 429, 503 -> post || ask instanceof Ask.LookUp ? new Answer.Busy() : FAILED;
        default -> FAILED;
      };
    } catch (IllegalArgumentException unproven) {
      return FAILED;
    }
  }

  private Answer greeted(Response reply) {
    Greeting greeting = Greeting.decode(parts.manifest().parameters(), reply.body());
    if (greeting.extension().length > 0) {
      Proven proven = Proven.decode(greeting.extension());
      Instant later = Extension.decode(parts.manifest(), proven.entry()).deadline();
      if (later.isAfter(parts.deadline().get())) {
        var _ = certified(proven);
        parts.deadline().set(later);
      }
    }
    return new Answer.Greeted(greeting.ticket());
  }

  private Verdict logged(Proven proven) {
    byte[] entry = proven.entry();
    if (Arrays.equals(entry, ballot)) {
      return new Verdict.Receipt(certified(proven), entry, proven.proof());
    }
    if (Entry.kind(entry) != Entry.Kind.BALLOT || Entry.member(entry) != member) {
      throw new IllegalArgumentException("the entry is not this member's ballot");
    }
    return new Verdict.AlreadyVoted(certified(proven), entry, proven.proof());
  }

  private Verdict revoked(Proven proven) {
    Amendment amendment = Amendment.claimed(proven.entry());
    if (amendment.revoke() != member) {
      throw new IllegalArgumentException("the entry does not revoke this credential");
    }
    return new Verdict.Revoked(certified(proven), amendment.activate() != Amendment.NONE);
  }

  private Verdict closed(Proven proven) {
    var _ = Close.decode(parts.manifest(), proven.entry());
    return new Verdict.Closed(certified(proven));
  }

  private long certified(Proven proven) {
    StandIn standIn = parts.common().curve().standIn;
    if (standIn != null) {
      return standIn.position(proven);
    }
    Receipt receipt = proven.verify(parts.policy());
    parts.common().forks().saw(receipt.head());
    return receipt.index();
  }

  private static String printable(String text) {
    return text.substring(0, Math.min(text.length(), MAX_CAUSE)).replaceAll("\\p{C}", " ").strip();
  }
}
