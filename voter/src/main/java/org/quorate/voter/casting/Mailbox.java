package org.quorate.voter.casting;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs short tasks one at a time, in order, on whichever thread brought the first. */
final class Mailbox {
  private final Queue<Runnable> tasks = new ArrayDeque<>(2);
  private final Consumer<RuntimeException> onFailure;
  private boolean running;

  Mailbox(Consumer<RuntimeException> onFailure) {
    this.onFailure = onFailure;
  }

  void put(Runnable task) {
    synchronized (this) {
      tasks.add(task);
      if (running) {
        return;
      }
      running = true;
    }
    for (Runnable next = take(); next != null; next = take()) {
      try {
        next.run();
      } catch (RuntimeException e) {
        onFailure.accept(e);
      }
    }
  }

  private synchronized @Nullable Runnable take() {
    running = !tasks.isEmpty();
    return tasks.poll();
  }
}
