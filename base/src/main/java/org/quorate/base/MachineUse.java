package org.quorate.base;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The share of its time that this machine has lately not been idle. The JDK's load counts the time
 * that a virtual machine's host took as idle, so a full machine can read 0.8 there. For one thread.
 */
public final class MachineUse {
  private static final long LEAST_PERIOD = Duration.ofMillis(400).toNanos();

  /** The kernel's columns: user, nice, system, idle, iowait, irq, softirq and steal. */
  private static final int COLUMNS = 8;

  private static final int IDLE = 3;
  private static final int IO_WAIT = 4;

  private final Supplier<String> ticks;
  private final LongSupplier nanos;
  private long since;
  private long allBefore;
  private long idleBefore;
  private double share;

  public MachineUse() {
    this(MachineUse::kernelTicks, System::nanoTime);
  }

  MachineUse(Supplier<String> ticks, LongSupplier nanos) {
    this.ticks = ticks;
    this.nanos = nanos;
    since = nanos.getAsLong() - LEAST_PERIOD;
  }

  /** From 0 to 1, over the time since it was last worked out. It is 0 except on Linux. */
  public double share() {
    long now = nanos.getAsLong();
    if (now - since < LEAST_PERIOD) {
      return share;
    }
    since = now;
    long[] columns =
        Arrays.stream(ticks.get().split(" +", -1))
            .skip(1)
            .limit(COLUMNS)
            .mapToLong(Long::parseLong)
            .toArray();
    long all = Arrays.stream(columns).sum();
    if (all > allBefore) {
      long idle = columns[IDLE] + columns[IO_WAIT];
      share = 1 - (double) (idle - idleBefore) / (all - allBefore);
      allBefore = all;
      idleBefore = idle;
    }
    return share;
  }

  private static String kernelTicks() {
    try (BufferedReader lines = Files.newBufferedReader(Path.of("/proc/stat"))) {
      return Objects.requireNonNullElse(lines.readLine(), "");
    } catch (IOException notLinux) {
      return "";
    }
  }
}
