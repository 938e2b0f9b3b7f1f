package org.quorate.base;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** The share of its cores that this process has lately used. For one thread. */
public final class CpuUse {
  /** The kernel counts a process's time in ticks of 10 ms. */
  private static final long LEAST_PERIOD = Duration.ofMillis(400).toNanos();

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final int cores = Runtime.getRuntime().availableProcessors();
  private long since = System.nanoTime();
  private long usedBefore = system.getProcessCpuTime();
  private double share;

  /** From 0 to about 1, over the time since it was last worked out. */
  public double share() {
    long now = System.nanoTime();
    if (now - since >= LEAST_PERIOD) {
      long used = system.getProcessCpuTime();
      share = (double) (used - usedBefore) / (now - since) / cores;
      since = now;
      usedBefore = used;
    }
    return share;
  }
}
