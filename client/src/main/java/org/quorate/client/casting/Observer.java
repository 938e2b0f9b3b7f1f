package org.quorate.client.casting;

/**
 * Tells an interactive client why a member is kept waiting. Called on her thread; keep it quick.
 */
@FunctionalInterface
public interface Observer {

  /** What the nodes say or do. None of it is proven, and she keeps trying regardless. */
  enum Delay {
    TOO_FEW_AUTHORITIES,
    AUTHORITIES_BUSY,
    AUTHORITIES_SAY_EARLY,
    AUTHORITIES_SAY_CLOSED,
    CODE_NOT_RECOGNISED
  }

  Observer NONE = _ -> {};

  void delayed(Delay delay);
}
