package org.quorate.base;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes threads that give way to the rest of their machine. Linux ignores a Java thread's priority.
 */
public final class SpareCpu {
  private static final Logger LOG = LoggerFactory.getLogger(SpareCpu.class);

  /** Such a thread gets a tenth of a core that another wants, so it is never starved. */
  private static final int NICENESS = 10;

  private SpareCpu() {}

  public static ThreadFactory threads(ThreadFactory plain) {
    return task ->
        plain.newThread(
            () -> {
              lowerThisThread();
              task.run();
            });
  }

  /** Only Linux has a niceness for each thread. */
  @SuppressWarnings("restricted")
  private static void lowerThisThread() {
    if (System.getProperty("os.name").equals("Linux")) {
      Linker linker = Linker.nativeLinker();
      try {
        var nice = linker.defaultLookup().findOrThrow("nice");
        int _ =
            (int)
                linker
                    .downcallHandle(nice, FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                    .invokeExact(NICENESS);
      } catch (Throwable e) {
        LOG.debug("this thread keeps its priority: {}", e.toString());
      }
    }
  }
}
