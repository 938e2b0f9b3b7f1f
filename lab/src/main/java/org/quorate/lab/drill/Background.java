package org.quorate.lab.drill;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.quorate.base.Futures;

/** A blocking task on its own daemon thread. Closing interrupts it and waits for it to end. */
public final class Background<T> implements AutoCloseable {
  private final FutureTask<T> task;
  private final Thread thread;

  public Background(String name, Callable<T> work) {
    task = new FutureTask<>(work);
    thread = Thread.ofPlatform().daemon().name(name).start(task);
  }

  public boolean isDone() {
    return task.isDone();
  }

  /** Waits for the task's result, or throws what it threw. */
  public T join() throws IOException, InterruptedException {
    try {
      return Futures.await(task);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
