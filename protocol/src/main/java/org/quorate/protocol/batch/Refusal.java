package org.quorate.protocol.batch;

import org.quorate.base.Malformed;

/** Why one item of a batch was refused. */
public enum Refusal {
  /** The bytes do not decode. */
  MALFORMED,
  /** The request or ballot is not this member's, or is meant for another authority. */
  UNAUTHENTICATED,
  /** The request repeats or skips a step, or names another session. Nothing has changed. */
  WRONG_STEP,
  /** The bytes decode, but a proof or a signature in them fails. */
  INVALID;

  public Refused because(String cause) {
    return new Refused(this, cause);
  }

  /** Refuses one item from inside a {@link StagedBatch} stage. */
  public static final class Refused extends Malformed {
    private final Refusal refusal;

    private Refused(Refusal refusal, String cause) {
      super(cause);
      this.refusal = refusal;
    }

    Refusal refusal() {
      return refusal;
    }
  }
}
