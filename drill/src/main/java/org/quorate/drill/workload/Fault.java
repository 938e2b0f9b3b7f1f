package org.quorate.drill.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;
import org.quorate.drill.Words;

/**
 * One fault, as planned in a workload or as it happened. Times are seconds from the start of the
 * load. Without {@code forS} the fault lasts to the end.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Fault(
    double atS,
    Kind kind,
    Target target,
    @Nullable Lie how,
    @Nullable Double ageS,
    @Nullable Double forS) {

  /** What happens to the target. */
  public enum Kind {
    KILL,
    PAUSE,
    ISOLATE,
    WIPE,
    ROLLBACK,
    LIE;

    /** Whether the process is killed, and started again when the fault ends. */
    public boolean endsProcess() {
      return this == KILL || this == WIPE || this == ROLLBACK;
    }

    @JsonValue
    @Override
    public String toString() {
      return Words.of(this);
    }
  }

  public Fault {
    if ((kind == Kind.LIE) != (how != null)) {
      throw new IllegalArgumentException("a lie needs \"how\", and no other kind takes it");
    }
    if ((kind == Kind.ROLLBACK) != (ageS != null)) {
      throw new IllegalArgumentException("a rollback needs \"age_s\", and no other kind takes it");
    }
    if (how != null && how.role() != target.role()) {
      throw new IllegalArgumentException(
          how + " is a lie for the role " + how.role() + ", but the target is " + target);
    }
  }

  /** When the fault ends; infinite if it lasts to the end. */
  public double endS() {
    return forS == null ? Double.POSITIVE_INFINITY : atS + forS;
  }

  public boolean activeAt(double seconds) {
    return atS <= seconds && seconds < endS();
  }

  /** Whether voters cannot rely on the target meanwhile. A wrong sum does not hinder casting. */
  public boolean hindersCasting() {
    return how != Lie.WRONG_SUM;
  }

  /** This fault as it happened: to which node, and when. */
  public Fault happened(Target node, double startS, @Nullable Double lastedS) {
    return new Fault(startS, kind, node, how, ageS, lastedS);
  }

  /** A short description, such as {@code equivocate replica:3}. */
  public String label() {
    return (how == null ? kind : how) + " " + target;
  }
}
