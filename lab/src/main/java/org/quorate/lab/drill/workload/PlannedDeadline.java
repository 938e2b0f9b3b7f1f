package org.quorate.lab.drill.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.Definition;

/**
 * A close by the clock, in seconds from the start of the load.
 *
 * @param extendAtS when t authorities sign a later deadline, if they do
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PlannedDeadline(double atS, @Nullable Double extendAtS, @Nullable Double extendToS) {
  public PlannedDeadline {
    if ((extendAtS == null) != (extendToS == null)) {
      throw new IllegalArgumentException("extend_at_s and extend_to_s go together");
    }
    if (extendAtS != null && extendToS != null && extendToS <= Math.max(atS, extendAtS)) {
      throw new IllegalArgumentException("extend_to_s must be after at_s and extend_at_s");
    }
  }

  /** When voting must end. */
  public double lastS() {
    return extendToS == null ? atS : extendToS;
  }

  /** The same by the nodes' clocks, which are set so that the definition closes at {@code atS}. */
  public Instant last(Definition definition) {
    return definition.closes().plusMillis(Math.round((lastS() - atS) * 1000));
  }
}
