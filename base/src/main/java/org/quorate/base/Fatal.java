package org.quorate.base;

import org.slf4j.LoggerFactory;

/** What a node does when it can no longer trust its disk, or has lost one of its threads. */
public final class Fatal {
  /** EX_IOERR of sysexits.h. */
  public static final int EXIT_STATUS = 74;

  public static final String STOPPING =
      "stopping, with nothing more confirmed. Fix the cause and start again.";

  private Fatal() {}

  /** From now on, a thread that dies stops the process, which would otherwise look healthy. */
  public static void stopIfAThreadDies() {
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> stop(cause));
  }

  /**
   * Logs the cause and ends the process at once. After a failed sync the kernel may have dropped
   * the data, so nothing more may be confirmed, not even by a shutdown hook.
   */
  public static void stop(Throwable cause) {
    LoggerFactory.getLogger(Fatal.class).error(STOPPING, cause);
    Runtime.getRuntime().halt(EXIT_STATUS);
  }
}
