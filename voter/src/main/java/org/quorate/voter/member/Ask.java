package org.quorate.voter.member;

import static org.quorate.protocol.line.CastingLimits.GIVE_UP;
import static org.quorate.protocol.line.CastingLimits.QUOTE_SLACK;
import static org.quorate.protocol.line.CastingLimits.STEP_SLACK;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;

/** One request of a member, and what she has heard of it so far. */
public final class Ask {
  static final long NEVER = Long.MAX_VALUE;

  /** What she asks. Sessions are numbered by her, from 1. */
  public sealed interface Question {}

  /** With {@code lookUp}, the server asks the board whether she has voted. */
  public record Hello(boolean lookUp) implements Question {}

  /** {@code ahead} says that she is not waiting yet. */
  public record Open(int session, Set<Integer> without, @Nullable Ticket ticket, boolean ahead)
      implements Question {}

  /** Asks another authority than her sealer to get her these authorities' masks. */
  public record Fetch(int session, Set<Integer> wanted) implements Question {}

  @SuppressWarnings("ArrayRecordComponent")
  public record Commit(int session, boolean[] answers, boolean ahead) implements Question {}

  public record Respond(int session, boolean ahead) implements Question {}

  public record Post() implements Question {}

  public record LookUp() implements Question {}

  public final Peer to;
  public final Question question;

  /** The other authorities that have signed that they hold such requests too. */
  final Set<Integer> vouching = new HashSet<>();

  private long sentAt = NEVER;
  private long heardAt = NEVER;
  private long firstHeardAt = NEVER;
  private long proofDueAt = NEVER;
  private long brokenAt = NEVER;
  private long servedAt = NEVER;
  private int beats;
  private boolean moving = true;
  private boolean inLine;
  private boolean lacksMasks;
  private boolean lacksBoard;
  private boolean excused;

  Ask(Peer to, Question question) {
    this.to = to;
    this.question = question;
  }

  /** Only these wait in a line. The others must be answered soon, whatever their beats say. */
  boolean isHeld() {
    return question instanceof Open || question instanceof Post;
  }

  /** A commit or a respond, for which she has had her turn in the line. */
  public boolean isStep() {
    return question instanceof Commit || question instanceof Respond;
  }

  void sent(long now) {
    sentAt = now;
    heardAt = now;
  }

  /** A first beat that takes longer than {@code expectedWithin} gains the server no time. */
  void beat(Beat beat, long now, int expectedWithin, int provesWithin) {
    heardAt = now;
    firstHeardAt = Math.min(firstHeardAt, now);
    if (isHeld()) {
      proofDueAt = Math.min(proofDueAt, Math.min(now, missedAt(expectedWithin)) + provesWithin);
    }
    lacksMasks =
        question instanceof Open && beat.cause() == Beat.Cause.AUTHORITIES && !beat.isMoving();
    lacksBoard |= beats == 0 && to.isAuthority() && beat.equals(Beat.NO_BOARD);
    inLine = beat.cause() == Beat.Cause.CROWD || beat.cause() == Beat.Cause.BOARD;
    beats++;
    Beat believed = isHeld() ? beat : Beat.WORKING;
    // The gate keeps posts from queueing, so one that waits is stalled, whatever its quote.
    moving = believed.isMoving() && !(question instanceof Post);
    servedAt = moving ? now + believed.quote() : NEVER;
    if (moving) {
      brokenAt = Math.min(brokenAt, now + 2L * believed.quote() + QUOTE_SLACK);
    }
  }

  /** The server owes her nothing more just now. */
  void landed(long now) {
    firstHeardAt = Math.min(firstHeardAt, now);
    heardAt = NEVER;
  }

  /** The same request, after she was told to come back. Her wait goes on from this one's. */
  Ask again() {
    Ask again = new Ask(to, question);
    again.brokenAt = brokenAt;
    again.servedAt = servedAt;
    again.moving = moving;
    again.proofDueAt = proofDueAt;
    again.vouching.addAll(vouching);
    return again;
  }

  /**
   * Her device was asleep until now, which is not the server's silence. She says so only once, or
   * alarms that all ring late would excuse it for ever.
   */
  void excuse(long now) {
    if (heardAt != NEVER && !excused) {
      excused = true;
      sent(now);
    }
  }

  /** Whether the server said at once that it reaches no replica. */
  boolean lacksBoard() {
    return lacksBoard;
  }

  boolean isMoving() {
    return moving;
  }

  /** When its latest quote says that she will be served. */
  long servedAt() {
    return servedAt;
  }

  /** Whether its latest beat says that she will still be behind others then. */
  boolean isInLineAt(long time) {
    return inLine && servedAt > time;
  }

  /** How long the first word of its answer took, or 0 if she does not know. */
  int firstWordTook() {
    return firstHeardAt == NEVER ? 0 : Math.clamp(firstHeardAt - sentAt, 0, GIVE_UP);
  }

  /** When she misses its first beat, if that should come so soon and has not. */
  long missedAt(int within) {
    return isHeld() && beats == 0 && heardAt != NEVER ? sentAt + within : NEVER;
  }

  /**
   * When it has been held too long on the word of fewer than t authorities, with its own. No proof
   * helps a sealer that says that masks are not coming.
   */
  long unprovenAt(int threshold) {
    return lacksMasks ? 0 : isProven(threshold) ? NEVER : proofDueAt;
  }

  boolean isProven(int threshold) {
    return vouching.size() + (vouching.contains(to.number()) ? 0 : 1) >= threshold;
  }

  boolean isAwaited() {
    return heardAt != NEVER;
  }

  /**
   * When its silence or its broken quote sends her to another node as well. Beats excuse a hello
   * only while she is not waiting.
   */
  long doubtAt(int patience, boolean waiting) {
    int allowed = patience + (beats == 0 ? 0 : 2 * CastingLimits.beatGap(beats));
    if (heardAt == NEVER) {
      return NEVER;
    }
    if (waiting && question instanceof Hello) {
      return sentAt + patience;
    }
    return Math.min(isStep() ? sentAt + patience + STEP_SLACK : brokenAt, heardAt + allowed);
  }

  long brokenAt() {
    return brokenAt;
  }

  long sentAt() {
    return sentAt;
  }

  /** To give a step up would cost her her turn, so only a longer silence ends one. */
  long failsAt() {
    if (heardAt == NEVER) {
      return NEVER;
    }
    return isStep() ? heardAt + 2L * GIVE_UP : (isHeld() ? heardAt : sentAt) + GIVE_UP;
  }
}
