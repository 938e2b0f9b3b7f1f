package org.quorate.base;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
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

  private static final int SCHED_IDLE = 5;

  /** Room for the largest C library's {@code struct sched_param}. */
  private static final int SCHED_PARAM_BYTES = 64;

  private SpareCpu() {}

  public static ThreadFactory threads(ThreadFactory plain) {
    return lowered(plain, false);
  }

  /**
   * These run only on a core that nothing else wants, and leave it at once when something does. A
   * thread that is merely nice makes each waking thread wait for the rest of its slice. A full
   * machine starves them, and they cannot be raised again.
   */
  public static ThreadFactory idleThreads(ThreadFactory plain) {
    return lowered(plain, true);
  }

  private static ThreadFactory lowered(ThreadFactory plain, boolean idle) {
    return task ->
        plain.newThread(
            () -> {
              lowerThisThread(idle);
              task.run();
            });
  }

  /** Only Linux has a priority for each thread. */
  private static void lowerThisThread(boolean idle) {
    if (System.getProperty("os.name").equals("Linux")) {
      try (Arena memory = Arena.ofConfined()) {
        int _ = (int) function("nice", JAVA_INT).invokeExact(NICENESS);
        if (idle) {
          MemorySegment noPriority = memory.allocate(SCHED_PARAM_BYTES, Long.BYTES);
          int _ =
              (int)
                  function("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS)
                      .invokeExact(0, SCHED_IDLE, noPriority);
        }
      } catch (Throwable e) {
        LOG.debug("this thread keeps its priority: {}", e.toString());
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
