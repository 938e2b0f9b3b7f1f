package org.quorate.lab.drill.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.Words;

/** A fault of the host that serves the lights. Without {@code forS} it lasts to the end. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record LightFault(double atS, How how, @Nullable Double ageS, @Nullable Double forS) {
  /** What a reader gets. */
  public enum How {
    /** No file. */
    WITHHOLD,
    /** The files as they were when the fault began. */
    FREEZE,
    /** The files as they were {@code ageS} ago. A few seconds are a slow cache. */
    REPLAY;

    @JsonValue
    @Override
    public String toString() {
      return Words.of(this);
    }
  }

  /** The site keeps every file of this long in memory. */
  private static final double MAX_AGE_S = 600;

  public LightFault {
    if ((how == How.REPLAY) != (ageS != null)) {
      throw new IllegalArgumentException("a replay needs \"age_s\", and nothing else takes it");
    }
  }

  static LightFault read(JsonFields f, double maxSeconds) {
    return new LightFault(
        f.number("at_s", 0, maxSeconds),
        Words.parse(How.values(), "how", f.text("how")),
        f.optionalNumber("age_s", MAX_AGE_S),
        f.optionalNumber("for_s", maxSeconds));
  }

  public boolean activeAt(double seconds) {
    return atS <= seconds && (forS == null || seconds < atS + forS);
  }
}
