package org.quorate.organiser.registrar;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;

/**
 * Works on a backup's disk in a thread of its own, since a failing disk or a network's can hang for
 * ever. While earlier work hangs, later work fails at once. Thread-safe.
 */
public final class BackupDisk {
  public static final Duration LIMIT = Duration.ofSeconds(15);

  /** It must use nothing that its caller may go on to use. It is interrupted once given up. */
  public interface Work<T> {
    T get() throws IOException;
  }

  final Path path;
  private final Duration limit;
  private @Nullable Thread hung;

  public BackupDisk(Path path) {
    this(path, LIMIT);
  }

  BackupDisk(Path path, Duration limit) {
    this.path = path;
    this.limit = limit;
  }

  public <T> T get(Work<T> work) throws IOException {
    return get(Duration.ZERO, work);
  }

  /** Long work gets {@code more} time. */
  synchronized <T> T get(Duration more, Work<T> work) throws IOException {
    if (hung == null || !hung.isAlive()) {
      CompletableFuture<T> task = new CompletableFuture<>();
      Thread thread = Thread.ofPlatform().daemon().name("backup-disk").start(() -> run(work, task));
      hung = thread;
      try {
        if (thread.join(limit.plus(more))) {
          return Futures.awaitIo(task, limit);
        }
      } catch (InterruptedException e) {
        throw Futures.interrupted();
      } finally {
        thread.interrupt();
      }
    }
    throw new IOException("the disk of " + path + " does not answer.");
  }

  private static <T> void run(Work<T> work, CompletableFuture<T> task) {
    try {
      task.complete(work.get());
    } catch (IOException | RuntimeException | Error e) {
      task.completeExceptionally(e);
    }
  }
}
