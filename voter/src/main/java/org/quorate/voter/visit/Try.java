package org.quorate.voter.visit;

import org.quorate.boardclient.addresses.Peer;

/** One request of a member, and what she has heard of it so far. */
public final class Try {
  static final long NEVER = Long.MAX_VALUE;

  /** How a request gets to its node. */
  public enum Way {
    /** On a connection that the node has already answered on, if that is still open. */
    CONNECTED(1),
    /** On a new connection, which waits in the line. */
    IN_LINE(3),
    /** On a new connection under the node's second name, which goes first. */
    FIRST(3);

    /** The round trips until its answer. A new connection needs one for TCP, and one for TLS. */
    public final int trips;

    Way(int trips) {
      this.trips = trips;
    }
  }

  public final Peer to;
  public final Ask ask;
  public final Way way;

  /** Whether the server is also to ask the board if she has voted. */
  public final boolean looksUp;

  /** When it left her device. Her own arithmetic comes before that, and is not the node's delay. */
  long sentAt = NEVER;

  long ackedAt = NEVER;

  /** How many acks it has had, and when the last came. */
  int acks;

  long lastAckAt;

  /** Whether the node has spoken since she turned to it. */
  boolean isHeard;

  /** Whether its answer has come, and her device is checking that. */
  boolean hasLanded;

  /** Whether she has stopped counting on it, whatever its times. */
  boolean isWrittenOff;

  /** Whether it is a hello that only goes along with her try at another server there. */
  boolean isSibling;

  /** What she allows on top for her upload, in ms. */
  int forUpload;

  /** What she allows on top for load, in ms. */
  int forLoad;

  Try(Peer to, Ask ask, Way way, boolean looksUp) {
    this.to = to;
    this.ask = ask;
    this.way = way;
    this.looksUp = looksUp;
  }

  /** Whether the node has said that it is at work on this request. */
  boolean isHeld() {
    return ackedAt != NEVER && !isWrittenOff;
  }

  /** A post that a node has acked has no end: the posts that wait are how it sees a stall. */
  long endsAt() {
    return sentAt == NEVER || hasLanded || (ackedAt != NEVER && ask instanceof Ask.Post)
        ? NEVER
        : sentAt + (isHeard ? MemberTimes.HEARD_LIFE : MemberTimes.UNHEARD_LIFE);
  }
}
