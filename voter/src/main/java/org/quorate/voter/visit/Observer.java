package org.quorate.voter.visit;

import org.quorate.protocol.line.Ticket;

/** Tells an interactive client why a member is kept waiting. It must return soon. */
@FunctionalInterface
public interface Observer {
  /**
   * What the nodes say or do. None of it is proven, and she keeps trying regardless. The last three
   * are the word of t authorities.
   */
  enum Delay {
    IN_LINE,
    TOO_FEW_AUTHORITIES,
    BOARD_IS_SLOW,
    /** Neither a node nor the site answers, so her own link is the likely cause. */
    NO_CONNECTION,
    AUTHORITIES_SAY_EARLY,
    AUTHORITIES_SAY_CLOSED,
    CODE_NOT_RECOGNISED
  }

  int NO_QUOTE = -1;

  Observer NONE = (_, _) -> {};

  /** {@code quote} is the wait to expect in milliseconds, or {@link #NO_QUOTE}. */
  void delayed(Delay delay, int quote);

  /** A sealer has given her this ticket. */
  default void greeted(Ticket ticket) {}

  /** A node has said that her code has not voted. Until this call, that is not checked. */
  default void foundNoBallot() {}
}
