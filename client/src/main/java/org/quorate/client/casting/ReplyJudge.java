package org.quorate.client.casting;

import java.util.Arrays;
import java.util.Optional;
import org.quorate.client.casting.HedgedRequest.Ruling;
import org.quorate.client.reading.Proven;
import org.quorate.net.Response;
import org.quorate.protocol.Amendment;
import org.quorate.protocol.Close;
import org.quorate.protocol.Entry;
import org.quorate.protocol.Manifest;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Receipt;

/**
 * Weighs the replicas' replies to one request about one member. A certified entry is proof by
 * itself. A replica's own word counts only once f + 1 have given it. That holds for "none yet" too,
 * which an honest replica says only after a quorum has shown it to be up to date.
 */
final class ReplyJudge {

  /** Characters kept of a replica's explanation, which may be shown on a terminal. */
  private static final int MAX_CAUSE = 200;

  private final Manifest manifest;
  private final Policy policy;
  private final ForkWatch forks;
  private final int member;
  private final int needed;
  private int sayClosed;
  private int sayInvalid;
  private int sayNone;

  ReplyJudge(Manifest manifest, Policy policy, ForkWatch forks, int member) {
    this.manifest = manifest;
    this.policy = policy;
    this.forks = forks;
    this.member = member;
    this.needed = manifest.definition().faults() + 1;
  }

  /** Rules on a reply to {@code POST /ballots}. */
  Ruling<Verdict> onPost(byte[] ballot, Response reply) {
    return switch (reply.status()) {
      case 200, 409 -> new Ruling.Final<>(logged(ballot, reply));
      case 403 -> new Ruling.Final<>(revoked(reply));
      case 410 -> once(closed(reply));
      case 400, 413, 422 ->
          once(
              ++sayInvalid < needed
                  ? Optional.empty()
                  : Optional.of(new Verdict.Invalid(printable(reply.text()))));
      default -> new Ruling.Useless<>();
    };
  }

  /** Rules on a reply to {@code GET /members/i}. The final value is empty for "none yet". */
  Ruling<Optional<Verdict>> onLookUp(Response reply) {
    return switch (reply.status()) {
      case 200 -> new Ruling.Final<>(Optional.of(herBallot(reply)));
      case 403 -> new Ruling.Final<>(Optional.of(revoked(reply)));
      case 410 -> {
        Optional<Verdict> closed = closed(reply);
        yield closed.isPresent() ? new Ruling.Final<>(closed) : new Ruling.Noted<>();
      }
      case 404 -> ++sayNone < needed ? new Ruling.Noted<>() : new Ruling.Final<>(Optional.empty());
      default -> new Ruling.Useless<>();
    };
  }

  private static <T> Ruling<T> once(Optional<T> settled) {
    return settled.isPresent() ? new Ruling.Final<>(settled.get()) : new Ruling.Noted<>();
  }

  /** What a 200 or a 409 proves of her post. Throws IllegalArgumentException if nothing. */
  Verdict logged(byte[] ballot, Response reply) {
    if (reply.status() == 200) {
      return new Verdict.Receipt(certified(new Proven(ballot, reply.body())), ballot, reply.body());
    }
    Verdict.AlreadyVoted logged = herBallot(reply);
    return Arrays.equals(logged.ballot(), ballot)
        ? new Verdict.Receipt(logged.position(), ballot, logged.proof())
        : logged;
  }

  Verdict.AlreadyVoted herBallot(Response reply) {
    Proven proven = Proven.decode(reply.body());
    if (Entry.kind(proven.entry()) != Entry.Kind.BALLOT || Entry.member(proven.entry()) != member) {
      throw new IllegalArgumentException("the entry is not this member's ballot");
    }
    return new Verdict.AlreadyVoted(certified(proven), proven.entry(), proven.proof());
  }

  Verdict revoked(Response reply) {
    Proven proven = Proven.decode(reply.body());
    Amendment amendment = Amendment.claimed(proven.entry());
    if (amendment.revoke() != member) {
      throw new IllegalArgumentException("the entry does not revoke this credential");
    }
    return new Verdict.Revoked(certified(proven), amendment.activate() != Amendment.NONE);
  }

  private Optional<Verdict> closed(Response reply) {
    Proven proven = Proven.decode(reply.body());
    var _ = Close.decode(manifest, proven.entry());
    long position = certified(proven);
    return ++sayClosed < needed ? Optional.empty() : Optional.of(new Verdict.Closed(position));
  }

  private long certified(Proven proven) {
    Receipt receipt = proven.verify(policy);
    forks.saw(receipt.head());
    return receipt.index();
  }

  private static String printable(String text) {
    return text.substring(0, Math.min(text.length(), MAX_CAUSE)).replaceAll("\\p{C}", " ").strip();
  }
}
