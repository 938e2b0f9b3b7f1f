package org.quorate.client.member;

import org.quorate.protocol.line.Beat;

/** Tells an interactive client why a member is kept waiting. It must not block. */
@FunctionalInterface
public interface Observer {
  /** What the nodes say or do. None of it is proven, and she keeps trying regardless. */
  enum Delay {
    IN_LINE,
    TOO_FEW_AUTHORITIES,
    BOARD_IS_SLOW,
    AUTHORITIES_SAY_EARLY,
    AUTHORITIES_SAY_CLOSED,
    CODE_NOT_RECOGNISED
  }

  Observer NONE = (_, _) -> {};

  /** {@code quote} is the wait to expect in milliseconds, or {@link Beat#NOT_MOVING}. */
  void delayed(Delay delay, int quote);
}
