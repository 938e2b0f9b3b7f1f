package org.quorate.lab.drill.report;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Target.Role;
import org.quorate.lab.drill.workload.Workload;

/** Tells a drill's healthy time from time with a fault, and from time with no quorum. */
public final class Timeline {
  /** Voters who cast this soon after a fault starts or ends are reported apart. */
  static final double AFTER_FAULT_S = 10;

  /** The nodes get this long to notice a fault, before its lasting effect is measured. */
  static final double NOTICED_S = 2;

  /** The kinds of time. Only the two kinds with a fault overlap. */
  public enum Period {
    HEALTHY,
    AFTER_FAULT,
    DURING_FAULT,
    NO_QUORUM
  }

  /** From {@code fromS} up to, but not including, {@code toS}, which may be infinite. */
  public record Span(double fromS, double toS) {
    public boolean contains(double seconds) {
      return fromS <= seconds && seconds < toS;
    }
  }

  private final List<Fault> faults;
  private final TreeSet<Double> changes = new TreeSet<>();
  private final List<Span> outages = new ArrayList<>();

  public Timeline(List<Fault> faults, int toleratedReplicas) {
    this.faults = List.copyOf(faults);
    for (Fault fault : faults) {
      changes.add(fault.atS());
      if (fault.forS() != null) {
        changes.add(fault.endS());
      }
    }
    Double since = null;
    for (double at : changes) {
      boolean out =
          hindered(faults, Role.REPLICA, at) > toleratedReplicas
              || hindered(faults, Role.AUTHORITY, at) >= Workload.THRESHOLD;
      if (out && since == null) {
        since = at;
      } else if (!out && since != null) {
        outages.add(new Span(since, at));
        since = null;
      }
    }
    if (since != null) {
      outages.add(new Span(since, Double.POSITIVE_INFINITY));
    }
  }

  /** The times at which too few honest replicas or authorities were there to cast a ballot. */
  public List<Span> outages() {
    return List.copyOf(outages);
  }

  public boolean isIn(Period period, double seconds) {
    if (outages.stream().anyMatch(outage -> outage.contains(seconds))) {
      return period == Period.NO_QUORUM;
    }
    Double last = changes.floor(seconds);
    boolean after = last != null && seconds < last + AFTER_FAULT_S;
    boolean during = faults.stream().anyMatch(fault -> fault.activeAt(seconds));
    return switch (period) {
      case HEALTHY -> !after && !during;
      case AFTER_FAULT -> after;
      case DURING_FAULT -> during;
      case NO_QUORUM -> false;
    };
  }

  private static long hindered(List<Fault> faults, Role role, double at) {
    return faults.stream()
        .filter(f -> f.target().role() == role && f.activeAt(at) && f.hindersCasting())
        .map(Fault::target)
        .distinct()
        .count();
  }
}
