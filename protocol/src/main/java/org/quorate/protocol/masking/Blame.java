package org.quorate.protocol.masking;

/**
 * A lie that the voter verified herself. Nobody's word makes one, so she may act on it for good.
 *
 * @param authority the liar's number, or 0 for the replica that she asked
 */
public record Blame(int authority, Role role, String cause) {
  /** What the liar was doing. */
  public enum Role {
    /** Handing out a mask: put it on standby. */
    MASK,
    /** Sealing: choose another sealer. */
    SEALER,
    /** Serving standby entries: ask another replica. */
    REPLICA
  }
}
