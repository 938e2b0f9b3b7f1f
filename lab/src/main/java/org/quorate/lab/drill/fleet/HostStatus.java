package org.quorate.lab.drill.fleet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.cluster.NodeProcess.Crash;
import org.quorate.lab.drill.report.Usage;

/** What a drill's processes on separate machines show each other. */
sealed interface HostStatus {
  /** From {@code drill host}. Its process id tells a restart, after which usage starts again. */
  record Nodes(long pid, List<Usage> usage, List<Crash> crashes) implements HostStatus {}

  /** From {@code drill load}. The start is in milliseconds since 1970, once it is known. */
  record Load(
      boolean warm,
      @Nullable Long startMs,
      long receipts,
      long waiting,
      boolean finished,
      List<Usage> lights)
      implements HostStatus {}
}
