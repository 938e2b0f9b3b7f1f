package org.quorate.lab.drill.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Keeps a process stopped with SIGSTOP until closed. A small shell sends both signals, and sends
 * SIGCONT when its input ends. So if the drill is killed, a stopped node wakes and exits too.
 */
final class Pause implements AutoCloseable {
  private static final String SCRIPT =
      "trap '' INT TERM HUP PIPE; kill -STOP \"$1\"; echo; read _; kill -CONT \"$1\"";

  /** A thread stops only when its system call returns, and a sync on a busy disk takes seconds. */
  private static final Duration STOP_LIMIT = Duration.ofSeconds(30);

  private static final Duration POLL = Duration.ofNanos(200_000);

  /** The states in /proc of a thread that is stopped, traced, or has ended. */
  private static final String STILL = "TtZX";

  private final Process shell;

  /** Returns once every thread has stopped, so that the process's files no longer change. */
  Pause(long pid) throws IOException {
    shell =
        new ProcessBuilder("sh", "-c", SCRIPT, "pause", Long.toString(pid))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (shell.getInputStream().read() < 0) {
      throw new IOException("could not pause process " + pid);
    }
    long deadline = System.nanoTime() + STOP_LIMIT.toNanos();
    while (!hasStopped(pid)) {
      if (System.nanoTime() - deadline > 0) {
        close();
        throw new IOException("process " + pid + " did not stop; is its disk stuck?");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private static boolean hasStopped(long pid) {
    Path process = Path.of("/proc", Long.toString(pid));
    try (Stream<Path> threads = Files.list(process.resolve("task"))) {
      for (Path thread : threads.toList()) {
        // The state follows the thread's name, which is in brackets and may hold any bytes.
        String stat = Files.readString(thread.resolve("stat"), ISO_8859_1);
        if (STILL.indexOf(stat.charAt(stat.lastIndexOf(')') + 2)) < 0) {
          return false;
        }
      }
      return true;
    } catch (IOException | UncheckedIOException ended) {
      // If only a thread has ended, the others need another look.
      return !Files.exists(process);
    }
  }

  @Override
  public void close() throws IOException {
    shell.getOutputStream().close();
    shell.onExit().join();
  }
}
