package org.quorate.lab.drill.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.Words;

/**
 * One fault, as planned in a workload or as it happened. Times are seconds from the start of the
 * load. Without {@code forS} the fault lasts to the end.
 *
 * @param process if given, the fault hits only this worker or server of the target, from 1
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Fault(
    double atS,
    Kind kind,
    Target target,
    @Nullable Integer process,
    @Nullable Lie how,
    @Nullable Double ageS,
    @Nullable Integer delayMs,
    @Nullable Integer freeMib,
    @Nullable Double forS) {

  /** What happens to the target. */
  public enum Kind {
    KILL,
    PAUSE,
    ISOLATE,
    SLOW,
    SLOW_DISK,
    FULL_DISK,
    WIPE,
    ROLLBACK,
    LIE;

    /** Whether the process is killed, and started again when the fault ends. */
    public boolean endsProcess() {
      return this == KILL || this == WIPE || this == ROLLBACK;
    }

    /** Whether it acts on the disk under a running process. */
    public boolean isOfDisk() {
      return this == SLOW_DISK || this == FULL_DISK;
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
    if ((kind == Kind.SLOW || kind == Kind.SLOW_DISK) != (delayMs != null)) {
      throw new IllegalArgumentException(
          "slow needs \"delay_ms\", as does slow-disk, and no other kind takes it");
    }
    if (kind != Kind.FULL_DISK && freeMib != null) {
      throw new IllegalArgumentException("only full-disk takes \"free_mib\"");
    }
    if (how != null && !how.suits(target.role())) {
      throw new IllegalArgumentException(
          how + " is a lie for the role " + how.role() + ", but the target is " + target);
    }
  }

  /** A fault of the whole target from the start to the end, of a kind that needs no more. */
  public static Fault of(Kind kind, Target target) {
    return new Fault(0, kind, target, null, null, null, null, null, null);
  }

  /** A lie of the whole target from the start to the end. */
  public static Fault lie(Target target, Lie how) {
    return new Fault(0, Kind.LIE, target, null, how, null, null, null, null);
  }

  /** When the fault ends; infinite if it lasts to the end. */
  public double endS() {
    return forS == null ? Double.POSITIVE_INFINITY : atS + forS;
  }

  public boolean activeAt(double seconds) {
    return atS <= seconds && seconds < endS();
  }

  /**
   * Whether the target is lost to voters meanwhile. A slow node still serves them, and so does one
   * with a wrong sum, or one that keeps its first process.
   */
  public boolean hindersCasting() {
    return how != Lie.WRONG_SUM
        && kind != Kind.SLOW
        && kind != Kind.SLOW_DISK
        && (process == null || process == 1);
  }

  /** This fault as it happened: to which node, and when. */
  public Fault happened(Target node, double startS, @Nullable Double lastedS) {
    return new Fault(startS, kind, node, process, how, ageS, delayMs, freeMib, lastedS);
  }

  /** A short description, such as {@code equivocate replica:3}. */
  public String label() {
    return (how == null ? kind : how)
        + " "
        + target
        + (process == null ? "" : " process " + process);
  }
}
