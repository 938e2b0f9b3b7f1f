package org.quorate.lab.drill.lean;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.quorate.net.Cancel;
import org.slf4j.LoggerFactory;

/**
 * One thread that serves many voters' sockets and timers. It sleeps between turns, so that it wakes
 * once for many of them. Each thing that a voter gets is later by up to one turn, which counts as
 * her wait.
 *
 * <p>The wire comes first: sockets, and bytes on their way. Voters' own timers, which start all new
 * work and end all waits, get only what is left of a turn. So a loop that is short of CPU finishes
 * what it has begun, and its voters are late. Otherwise they would take its delay for the servers'
 * silence, and add tries until none got through (journal/bugs/B2380.md).
 */
final class Loop {
  private static final int BUFFER_BYTES = 32 << 10;

  /** Each key's attachment is the task to run when it is ready. */
  final Selector selector;

  /** For the loop's sockets, one at a time. */
  final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

  final byte[] bytes = new byte[BUFFER_BYTES];

  /** Its connections that await no answer, the longest idle first. */
  final SequencedSet<LeanConnection> idle = new LinkedHashSet<>();

  final long turnNanos;

  private final Thread thread;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final TimerWheel wire = new TimerWheel(System.nanoTime());
  private final TimerWheel voters = new TimerWheel(System.nanoTime());
  private volatile boolean blocked;
  private volatile boolean closed;

  Loop(String name, Duration turn) {
    turnNanos = turn.toNanos();
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    thread = Thread.ofPlatform().daemon().name(name).unstarted(this::run);
    thread.start();
  }

  /** Runs the task on the loop, after what it is doing now. On any thread. */
  void execute(Runnable task) {
    tasks.add(task);
    if (blocked) {
      selector.wakeup();
    }
  }

  /** A voter's timer, set on any thread. Timers with equal delays keep their order. */
  Cancel after(long nanos, Runnable task) {
    return set(voters, nanos, task);
  }

  /**
   * The same for something that is on its way, which does not wait for voters' timers. It arrives
   * in the nearest turn.
   */
  void afterTravel(long nanos, Runnable task) {
    var _ = set(wire, Math.max(0, nanos - turnNanos / 2), task);
  }

  private Cancel set(TimerWheel timers, long nanos, Runnable task) {
    TimerWheel.Timer timer = new TimerWheel.Timer(System.nanoTime() + nanos, task);
    onLoop(() -> timers.add(timer));
    return () -> onLoop(timer::cancel);
  }

  private void onLoop(Runnable task) {
    if (thread.equals(Thread.currentThread())) {
      task.run();
    } else {
      execute(task);
    }
  }

  private void run() {
    try (selector) {
      while (!closed) {
        long began = System.nanoTime();
        int done = selector.selectNow(this::serve);
        done += runTasks();
        while (runNext(wire, began)) {
          done++;
        }
        while (hasTimeLeft(began) && runNext(voters, began)) {
          done++;
        }
        if (done > 0 || !hasTimeLeft(began)) {
          LockSupport.parkNanos(began + turnNanos - System.nanoTime());
        } else {
          block();
        }
      }
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean hasTimeLeft(long turnBegan) {
    return System.nanoTime() - turnBegan < turnNanos;
  }

  /** Runs a timer and the tasks that follow from it, and says whether one was due. */
  private boolean runNext(TimerWheel timers, long now) {
    Runnable next = timers.takeDue(now);
    if (next != null) {
      guarded(next);
      runTasks();
    }
    return next != null;
  }

  /** After an empty turn it sleeps until there is something to do. */
  private void block() throws IOException {
    blocked = true;
    if (tasks.isEmpty() && !closed) {
      selector.select(Math.min(wire.idleMillis(), voters.idleMillis()));
      selector.selectedKeys().clear();
    }
    blocked = false;
  }

  private void serve(SelectionKey key) {
    guarded((Runnable) key.attachment());
  }

  private int runTasks() {
    int count = 0;
    for (Runnable next; (next = tasks.poll()) != null; count++) {
      guarded(next);
    }
    return count;
  }

  private static void guarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(Loop.class).error("a voter's task failed", e);
    }
  }

  /** Closes its sockets, and drops its timers. */
  void close() {
    closed = true;
    selector.wakeup();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
