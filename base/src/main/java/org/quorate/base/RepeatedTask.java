package org.quorate.base;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** A task that a thread of its own repeats, with a pause before each run, until it is closed. */
public final class RepeatedTask implements AutoCloseable {
  /** One run. */
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** A scrub reads for at most one part in this many of the time. */
  private static final int SCRUB_SHARE = 200;

  private static final Duration LEAST_SCRUB_PAUSE = Duration.ofSeconds(2);

  private final Thread thread;
  private volatile boolean closed;

  /** Starts it. A failure ends the chore, and goes to {@code onFailure}. */
  public RepeatedTask(String name, Duration pause, Task task, Consumer<Throwable> onFailure) {
    Runnable loop =
        () -> {
          try {
            while (!closed) {
              Thread.sleep(pause);
              task.run();
            }
          } catch (IOException | InterruptedException | RuntimeException | InternalError e) {
            if (!closed) {
              onFailure.accept(e);
            }
          }
        };
    thread = Thread.ofPlatform().daemon().name(name).start(loop);
  }

  /**
   * Reads stored data again and again, a piece at a time. It rests in proportion to what each piece
   * took, so it slows nothing down, and a small store is read every few seconds.
   *
   * @param piece checks the piece with a number from 0, and tells whether there was one
   */
  public static RepeatedTask scrub(String name, IntPredicate piece, Consumer<Throwable> onFailure) {
    Task pass =
        () -> {
          boolean more = true;
          for (int number = 0; more; number++) {
            long began = System.nanoTime();
            more = piece.test(number);
            long rest = Math.min(SCRUB_SHARE * (System.nanoTime() - began), 10_000_000_000L);
            Thread.sleep(Duration.ofNanos(rest));
          }
        };
    return new RepeatedTask(name, LEAST_SCRUB_PAUSE, pass, onFailure);
  }

  /** As {@link #scrub(String, IntPredicate, Consumer)}, for data that is one small piece. */
  public static RepeatedTask scrubWhole(
      String name, Runnable whole, Consumer<Throwable> onFailure) {
    return scrub(
        name,
        _ -> {
          whole.run();
          return false;
        },
        onFailure);
  }

  /** Starts no further run and ignores failures, so that what it uses can be closed first. */
  public void stop() {
    closed = true;
  }

  /** Interrupts the thread, which closes any file that it is using, and waits for it. */
  @Override
  public void close() {
    closed = true;
    if (!thread.equals(Thread.currentThread())) {
      thread.interrupt();
      try {
        thread.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
