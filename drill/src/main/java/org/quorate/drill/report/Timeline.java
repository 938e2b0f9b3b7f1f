package org.quorate.drill.report;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.quorate.drill.workload.Fault;
import org.quorate.drill.workload.Target.Role;
import org.quorate.drill.workload.Workload;

/** Divides a drill's time into healthy time, time after a fault, and time with no quorum. */
public final class Timeline {
  /** Arrivals this soon after a fault starts or ends are reported apart. */
  static final double AFTER_FAULT_S = 10;

  /** The kinds of time. Where they overlap, the later one wins. */
  public enum Period {
    HEALTHY,
    AFTER_FAULT,
    NO_QUORUM
  }

  /** From {@code fromS} up to, but not including, {@code toS}, which may be infinite. */
  public record Span(double fromS, double toS) {
    boolean contains(double seconds) {
      return fromS <= seconds && seconds < toS;
    }
  }

  private final TreeSet<Double> changes = new TreeSet<>();
  private final List<Span> outages = new ArrayList<>();

  public Timeline(List<Fault> faults, int toleratedReplicas) {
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

  public Period periodAt(double seconds) {
    for (Span outage : outages) {
      if (outage.contains(seconds)) {
        return Period.NO_QUORUM;
      }
    }
    Double last = changes.floor(seconds);
    return last != null && seconds < last + AFTER_FAULT_S ? Period.AFTER_FAULT : Period.HEALTHY;
  }

  private static long hindered(List<Fault> faults, Role role, double at) {
    return faults.stream()
        .filter(f -> f.target().role() == role && f.activeAt(at) && f.hindersCasting())
        .map(Fault::target)
        .distinct()
        .count();
  }
}
