package org.quorate.consensus;

/** A block, who sent it, and when it came. */
record Proposal(int from, Block block, long at) {
  /** A block from the journal, which does not say who sent it. */
  static Proposal restored(Block block) {
    return new Proposal(0, block, Timing.NEVER);
  }

  boolean isRestored() {
    return from == 0;
  }
}
