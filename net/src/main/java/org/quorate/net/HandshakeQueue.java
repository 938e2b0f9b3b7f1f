package org.quorate.net;

import com.sun.management.OperatingSystemMXBean;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides when one event loop pays for a TLS handshake. Handshakes get a share of the CPU, and the
 * others wait at the cost of a socket each. The newest goes first, since she has not given up yet.
 */
final class HandshakeQueue {

  /** The kernel counts a process's CPU time in steps of this length. */
  private static final Duration PERIOD = Duration.ofMillis(10);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final OperatingSystemMXBean PROCESS =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** A client that waits for its handshake. */
  interface Hello {
    /** In nanoseconds. A process that was paused finds thousands, whose senders have long gone. */
    long waitedInKernel();

    void shakeHands();

    void shed();
  }

  private final EventLoop loop;
  private final int loops;
  private final HandshakeLimit limit;
  private final long longest;
  private final CpuShare cpu = new CpuShare();

  /** When each hello came, oldest first. */
  private final LinkedHashMap<Hello, Long> waiting = new LinkedHashMap<>();

  private volatile int size;
  private boolean starting;
  private boolean earning;

  /** The port has that many loops. A hello that has waited for the longest time is closed. */
  HandshakeQueue(EventLoop loop, int loops, HandshakeLimit limit, Duration longest) {
    this.loop = loop;
    this.loops = loops;
    this.limit = limit;
    this.longest = longest.toNanos();
  }

  /** Any thread may ask. */
  int size() {
    return size;
  }

  static long threadCpu() {
    return THREADS.getCurrentThreadCpuTime();
  }

  void enter(Hello greeting) {
    long waited = greeting.waitedInKernel();
    if (waited > longest) {
      greeting.shed();
      return;
    }
    waiting.put(greeting, loop.ticker().nanoTime() - waited);
    size = waiting.size();
    if (cpu.isLeft() && !starting) {
      starting = EventLoops.run(loop, this::start);
    }
  }

  /** Its connection has closed. */
  void forget(Hello greeting) {
    waiting.remove(greeting);
    size = waiting.size();
  }

  private void start() {
    starting = false;
    while (cpu.isLeft() && !waiting.isEmpty() && limit.takeTurn().getAsBoolean()) {
      long before = threadCpu();
      waiting.pollLastEntry().getKey().shakeHands();
      spentSince(before);
    }
    size = waiting.size();
    if (size > 0) {
      keepTime();
    }
  }

  /** Charges a handshake's work, which began at that reading of {@link #threadCpu}. */
  void spentSince(long before) {
    cpu.spend(threadCpu() - before);
    if (cpu.isLow()) {
      keepTime();
    }
  }

  private void keepTime() {
    if (!earning) {
      earning = true;
      beginPeriod(loop.ticker().nanoTime(), PROCESS.getProcessCpuTime());
    }
  }

  /**
   * Periods run only while the credit is low or hellos wait, so that a quiet server sets few
   * timers.
   */
  private void beginPeriod(long began, long usedBefore) {
    EventLoops.after(loop, PERIOD, () -> endPeriod(began, usedBefore));
  }

  private void endPeriod(long began, long usedBefore) {
    long now = loop.ticker().nanoTime();
    long used = PROCESS.getProcessCpuTime();
    cpu.earn(
        limit.share(), now - began, now - began - PERIOD.toNanos(), (used - usedBefore) / loops);
    for (Map.Entry<Hello, Long> oldest;
        (oldest = waiting.firstEntry()) != null && now - oldest.getValue() > longest; ) {
      waiting.pollFirstEntry().getKey().shed();
    }
    earning = cpu.isLow() || !waiting.isEmpty();
    if (earning) {
      beginPeriod(now, used);
    }
    start();
  }
}
