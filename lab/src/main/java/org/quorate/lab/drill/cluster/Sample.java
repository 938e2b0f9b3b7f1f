package org.quorate.lab.drill.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** What one run of a process has used so far. */
public record Sample(String role, String process, long pid, double cpuSeconds, long peakBytes) {
  public static Sample of(String role, String process, ProcessHandle handle) {
    return new Sample(
        role, process, handle.pid(), cpu(handle).toMillis() / 1e3, peakBytes(handle.pid()));
  }

  /** A handle reads a file, and a process that has none left must still know its own time. */
  private static Duration cpu(ProcessHandle handle) {
    return handle.equals(ProcessHandle.current())
            && ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean os
        ? Duration.ofNanos(os.getProcessCpuTime())
        : handle.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  /** The larger of each figure: a process that is exiting reads as zero. */
  public Sample atLeast(Sample other) {
    return new Sample(
        role,
        process,
        pid,
        Math.max(cpuSeconds, other.cpuSeconds),
        Math.max(peakBytes, other.peakBytes));
  }

  private static long peakBytes(long pid) {
    try (Stream<String> lines = Files.lines(Path.of("/proc", Long.toString(pid), "status"))) {
      return lines
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .findFirst()
          .orElse(0);
    } catch (IOException | UncheckedIOException e) {
      return 0; // The process has gone, or this is not Linux.
    }
  }
}
