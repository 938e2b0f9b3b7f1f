package org.quorate.replica.whole;

import java.lang.reflect.Constructor;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.quorate.net.Cancel;

/**
 * Runs virtual threads one at a time, each until it blocks. Time passes only when all are blocked.
 */
final class SimThreads {
  private static final ThreadLocal<SimThreads> CURRENT = new ThreadLocal<>();

  private static final Set<Thread.State> UNFINISHED =
      Set.of(Thread.State.BLOCKED, Thread.State.RUNNABLE);

  private record Timer(long nanos, long order, Runnable[] action) {}

  private record Turn(Thread thread, Runnable continuation) {}

  final Clock clock;
  final SimFiles files = new SimFiles();

  /** By object, what its next {@code notifyAll} opens. */
  final IdentityHashMap<Object, CountDownLatch> notices = new IdentityHashMap<>();

  final IdentityHashMap<Object, SimMonitors.Monitor> monitors = new IdentityHashMap<>();

  long nanos;

  private final Thread carrier = Thread.currentThread();
  private final Queue<Turn> ready = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::nanos).thenComparingLong(Timer::order));
  private final Set<Thread> live = new HashSet<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final Constructor<?> builders;
  private volatile Thread running;
  private long order;

  SimThreads(Instant start) throws ReflectiveOperationException {
    InstantSource time = () -> start.plusNanos(nanos);
    clock = time.withZone(ZoneOffset.UTC);
    // The JDK has no public way to give virtual threads a scheduler.
    builders = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
    builders.setAccessible(true);
  }

  static SimThreads current() {
    return CURRENT.get();
  }

  void fail(Throwable failure) {
    failures.add(failure);
  }

  /** Only the carrier prints, since real threads share the output's lock. */
  void print(String line) {
    timer(0, () -> System.out.println(nanos + " ns: " + line));
  }

  Thread unstarted(Runnable task) {
    Thread[] self = new Thread[1];
    Runnable[] own = new Runnable[1];
    Executor scheduler =
        continuation -> {
          own[0] = own[0] == null ? continuation : own[0];
          if (own[0].equals(continuation)) {
            schedule(new Turn(self[0], continuation));
          } else {
            // A virtual thread inherits its scheduler from the one that starts it.
            fail(new IllegalStateException("SimJdk lacks a call that starts a thread"));
          }
        };
    Runnable body =
        () -> {
          CURRENT.set(this);
          live.add(self[0]);
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            fail(e);
          }
          live.remove(self[0]);
        };
    try {
      self[0] = ((Thread.Builder) builders.newInstance(scheduler)).unstarted(body);
      return self[0];
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private void schedule(Turn turn) {
    Thread waker = Thread.currentThread();
    if (!waker.equals(carrier) && !waker.isVirtual() && !turn.thread().equals(running)) {
      var why = new IllegalStateException("SimJdk lacks a call, so " + waker + " took part");
      why.setStackTrace(turn.thread().getStackTrace());
      fail(why);
    }
    ready.add(turn);
  }

  /** A thread that meets a real one at a monitor of the JDK's keeps its turn. */
  private void take(Turn turn) {
    running = turn.thread();
    turn.continuation().run();
    while (UNFINISHED.contains(turn.thread().getState())) {
      if (ready.remove(turn)) {
        turn.continuation().run();
      }
    }
    running = null;
  }

  Thread start(Runnable task) {
    Thread thread = unstarted(task);
    thread.start();
    return thread;
  }

  /** Starts a thread for the task then. */
  Cancel after(long waitNanos, Runnable task) {
    return timer(waitNanos, () -> start(task));
  }

  /** For the simulator's own threads. */
  void pause(long millis) {
    CountDownLatch over = new CountDownLatch(1);
    timer(millis * 1_000_000, over::countDown);
    try {
      over.await();
    } catch (InterruptedException e) {
      throw new IllegalStateException("the run is over", e);
    }
  }

  /** Pauses until the condition holds, for so long at most. */
  boolean holdsWithin(long millis, BooleanSupplier condition) {
    for (long limit = nanos + millis * 1_000_000; !condition.getAsBoolean(); pause(100)) {
      if (nanos >= limit) {
        return false;
      }
    }
    return true;
  }

  private Cancel timer(long waitNanos, Runnable quick) {
    Runnable[] action = {quick};
    timers.add(new Timer(nanos + Math.clamp(waitNanos, 0, Long.MAX_VALUE / 2), order++, action));
    return () -> action[0] = () -> {};
  }

  /** Gives a call that blocks for ever a time-out, by interrupting it. */
  <T> T within(long waitNanos, Callable<T> blocking) throws Exception {
    Thread thread = Thread.currentThread();
    boolean[] late = {false};
    Cancel timer =
        timer(
            waitNanos,
            () -> {
              late[0] = true;
              thread.interrupt();
            });
    try {
      return blocking.call();
    } catch (InterruptedException e) {
      throw late[0] ? new TimeoutException() : e;
    } finally {
      timer.cancel();
    }
  }

  /** Returns when the task has ended, or throws the first failure of any thread. */
  void run(Runnable task) throws Throwable {
    Thread main = start(task);
    runWhile(() -> main.isAlive() && failures.isEmpty());
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
  }

  /** Runs a last task, and interrupts the threads that are left, which the JDK would keep. */
  void stop(Runnable last) {
    runWhile(start(last)::isAlive);
    live.forEach(Thread::interrupt);
    runWhile(() -> !ready.isEmpty());
  }

  private void runWhile(BooleanSupplier condition) {
    for (int atOnce = 0; condition.getAsBoolean(); atOnce++) {
      if (atOnce > 1_000_000) {
        throw new IllegalStateException("time stands still");
      } else if (ready.isEmpty()) {
        Timer next = timers.remove();
        atOnce = next.nanos() > nanos ? 0 : atOnce;
        nanos = next.nanos();
        next.action()[0].run();
      } else {
        take(ready.remove());
      }
    }
  }
}
