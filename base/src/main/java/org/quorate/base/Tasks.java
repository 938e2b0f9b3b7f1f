package org.quorate.base;

import org.slf4j.LoggerFactory;

/** Running the effects of a change whose state already says that they are done. */
public final class Tasks {
  private Tasks() {}

  /** One that throws is logged, and does not cost the others their turn. */
  public static void runEach(Iterable<Runnable> tasks) {
    for (Runnable task : tasks) {
      try {
        task.run();
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(Tasks.class).error("a task failed", e);
      }
    }
  }
}
