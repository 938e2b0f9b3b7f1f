package org.quorate.lab.drill.load;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.quorate.lab.drill.time.Pauses;
import org.slf4j.LoggerFactory;

/**
 * Watches whether a load generator is short of CPU, files or memory. Its voters then wait for it
 * and not for the servers, and the report must say so.
 */
final class Shortages {
  static final Duration EVERY = Duration.ofSeconds(1);

  /** A resource is short from this part of it on. */
  private static final double SHORT = 0.9;

  /** A process that collects garbage for this part of its time is short of memory. */
  private static final double COLLECTING = 0.2;

  /** What is in use now: the parts of the machine's CPU and of the limit on files, from 0 to 1. */
  record Reading(double cpu, double files, long collectingMs) {}

  private final String generator;
  private final Supplier<Reading> meter;
  private final Tally cpu = new Tally("CPU: its machine was over 90% busy");
  private final Tally files = new Tally("files: it had over 90% of its limit open");
  private final Tally memory = new Tally("memory: collecting garbage took over 20% of its time");
  private long collectedMs;
  private volatile double filesOpen;

  Shortages(String generator) {
    this(generator, Shortages::read);
  }

  Shortages(String generator, Supplier<Reading> meter) {
    this.generator = generator;
    this.meter = meter;
    collectedMs = meter.get().collectingMs();
  }

  /** Takes a reading every second, until it is interrupted. */
  boolean watch() throws InterruptedException {
    while (true) {
      Thread.sleep(EVERY);
      takeReading();
    }
  }

  synchronized void takeReading() {
    Reading now = meter.get();
    filesOpen = now.files();
    cpu.count(now.cpu() > SHORT);
    files.count(now.files() > SHORT);
    memory.count(now.collectingMs() - collectedMs > COLLECTING * EVERY.toMillis());
    collectedMs = now.collectingMs();
  }

  /** The part of its files that was open at the last reading. */
  double filesOpen() {
    return filesOpen;
  }

  /** A sentence for each shortage. */
  synchronized List<String> found() {
    List<String> found = new ArrayList<>();
    for (Tally tally : List.of(cpu, files, memory)) {
      if (tally.seconds > 0) {
        found.add("%s was short of %s for %d s.".formatted(generator, tally.what, tally.seconds));
      }
    }
    return found;
  }

  private static Reading read() {
    long collectingMs =
        Pauses.collectors().stream().mapToLong(collector -> collector.getCollectionTime()).sum();
    if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean os)) {
      return new Reading(0, 0, collectingMs);
    }
    try {
      double files = (double) os.getOpenFileDescriptorCount() / os.getMaxFileDescriptorCount();
      return new Reading(os.getCpuLoad(), files, collectingMs);
    } catch (InternalError noFileLeftToCountThemWith) {
      return new Reading(0, 1, collectingMs);
    }
  }

  private final class Tally {
    private final String what;
    private int seconds;

    Tally(String what) {
      this.what = what;
    }

    void count(boolean isShort) {
      if (isShort && seconds++ == 0) {
        LoggerFactory.getLogger(Shortages.class).warn("{} is short of {}", generator, what);
      }
    }
  }
}
