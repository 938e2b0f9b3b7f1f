package org.quorate.lab.drill.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.Definition;

/**
 * A close by the clock, in seconds from the start of the load.
 *
 * @param extendAtS when t authorities sign a later deadline, if they do
 * @param afterVoters whether that later deadline also waits for the last voter. They then sign a
 *     distant one, and the nodes' clocks are put forward to it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PlannedDeadline(
    double atS, @Nullable Double extendAtS, @Nullable Double extendToS, boolean afterVoters) {
  private static final double DISTANT_S = 24 * 3600;

  public PlannedDeadline {
    if ((extendAtS == null) != (extendToS == null)) {
      throw new IllegalArgumentException("extend_at_s and extend_to_s go together");
    }
    if (extendAtS != null && extendToS != null && extendToS <= Math.max(atS, extendAtS)) {
      throw new IllegalArgumentException("extend_to_s must be after at_s and extend_at_s");
    }
    if (afterVoters && extendToS == null) {
      throw new IllegalArgumentException("after_voters needs extend_at_s and extend_to_s");
    }
  }

  /** When voting must end, or with {@code afterVoters} the earliest that it may. */
  public double lastS() {
    return extendToS == null ? atS : extendToS;
  }

  /** How far the authorities move the definition's deadline. */
  public long movedMs() {
    return Math.round((lastS() - atS + (afterVoters ? DISTANT_S : 0)) * 1000);
  }

  /** The last deadline by the nodes' clocks, which show the definition's at {@code atS}. */
  public Instant last(Definition definition) {
    return definition.closes().plusMillis(movedMs());
  }
}
