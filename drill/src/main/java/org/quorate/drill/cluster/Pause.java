package org.quorate.drill.cluster;

import java.io.IOException;

/**
 * Keeps a process stopped with SIGSTOP until closed. A small shell sends both signals, and sends
 * SIGCONT when its input ends. So if the drill is killed, a stopped node wakes and exits too.
 */
final class Pause implements AutoCloseable {
  private static final String SCRIPT =
      "trap '' INT TERM HUP PIPE; kill -STOP \"$1\"; echo; read _; kill -CONT \"$1\"";

  private final Process shell;

  /** Returns once the signal has been sent. */
  Pause(long pid) throws IOException {
    shell =
        new ProcessBuilder("sh", "-c", SCRIPT, "pause", Long.toString(pid))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (shell.getInputStream().read() < 0) {
      throw new IOException("could not pause process " + pid);
    }
  }

  @Override
  public void close() throws IOException {
    shell.getOutputStream().close();
    shell.onExit().join();
  }
}
