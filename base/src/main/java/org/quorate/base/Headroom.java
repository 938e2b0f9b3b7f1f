package org.quorate.base;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * How much of its gathering time a batcher should use. Gathering trades waiting for CPU, which is a
 * poor trade while the machine has cores to spare.
 */
final class Headroom {
  private static final double LEAST_PART = 0.25;

  /** The part rises from its least to all of it between these loads of the whole machine. */
  private static final double IDLE_LOAD = 0.6;

  private static final double BUSY_LOAD = 0.85;

  private static final Duration SAMPLE_EVERY = Duration.ofMillis(200);

  /** Each sample moves the part this far, so that it settles in about a second. */
  private static final double SMOOTHING = 0.3;

  private static volatile double part = 1;

  static {
    Thread.ofPlatform().daemon().name("headroom").start(Headroom::sample);
  }

  private Headroom() {}

  static double part() {
    return part;
  }

  /** An unknown load, which is negative or not a number, counts as busy. */
  static double partAt(double load) {
    return load >= 0
        ? Math.clamp(
            LEAST_PART + (1 - LEAST_PART) * (load - IDLE_LOAD) / (BUSY_LOAD - IDLE_LOAD),
            LEAST_PART,
            1)
        : 1;
  }

  private static void sample() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    for (double smoothed = part; ; part = smoothed) {
      LockSupport.parkNanos(SAMPLE_EVERY.toNanos());
      smoothed += SMOOTHING * (partAt(system.getCpuLoad()) - smoothed);
    }
  }
}
