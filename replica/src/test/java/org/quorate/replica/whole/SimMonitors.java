package org.quorate.replica.whole;

import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/**
 * Locks that stand for monitors. A thread that waits for a slow disk may hold one, and whoever
 * waits for it must then be woken by the simulator's threads alone.
 */
public final class SimMonitors {
  private SimMonitors() {}

  public static void enter(Object monitor) {
    SimThreads.current().monitors.computeIfAbsent(monitor, _ -> new Monitor()).enter();
  }

  public static void exit(Object monitor) {
    var monitors = SimThreads.current().monitors;
    if (monitors.get(monitor).exit()) {
      monitors.remove(monitor);
    }
  }

  /** Gives the monitor up, as a wait does, and returns what takes it again. */
  static Runnable release(Object monitor) {
    int holds = SimThreads.current().monitors.get(monitor).lock.getHoldCount();
    IntStream.range(0, holds).forEach(_ -> exit(monitor));
    return () -> IntStream.range(0, holds).forEach(_ -> enter(monitor));
  }

  static final class Monitor {
    private final ReentrantLock lock = new ReentrantLock();
    private int users;

    @SuppressWarnings("LockNotBeforeTry")
    private void enter() {
      users++;
      lock.lock();
    }

    /** Tells whether nobody holds it or waits for it now. */
    private boolean exit() {
      lock.unlock();
      return --users == 0;
    }
  }
}
