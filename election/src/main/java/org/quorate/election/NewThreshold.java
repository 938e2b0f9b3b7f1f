package org.quorate.election;

import org.quorate.protocol.definition.Definition;

/** The rule for a new election's threshold. Elections that were signed without it still run. */
public final class NewThreshold {
  private NewThreshold() {}

  /** With this many replicas, no group too small to read a ballot can fork the board. */
  public static int replicasNeeded(int threshold) {
    return 3 * (threshold - 1) + 1;
  }

  /** Any two groups of t authorities must meet, or one could close while the other extends. */
  public static void require(Definition definition) {
    int authorities = definition.authorities().size();
    if (2 * definition.threshold() <= authorities) {
      throw new IllegalArgumentException(
          "a threshold of %d is not more than half of the %d authorities, so some could close the election while as many others move its deadline. Define it with a threshold of at least %d."
              .formatted(definition.threshold(), authorities, authorities / 2 + 1));
    }
  }
}
