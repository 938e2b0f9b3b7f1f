package org.quorate.base;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one way to lock a file, among all processes and threads. The lock lasts until it is closed or
 * its process ends. Closing any other descriptor of the file would drop it, so lock a file that has
 * no other use.
 */
public final class LockFile implements AutoCloseable {
  /** A process has one lock on a file, so its threads queue here before they open it. */
  private static final Map<Path, Semaphore> THREADS = new ConcurrentHashMap<>();

  /** A shorter wait is not worth a message. */
  private static final Duration QUIET = Duration.ofSeconds(2);

  private static final Duration RETRY = Duration.ofMillis(10);
  private static final int NAME_BYTES = 100;

  private final Path path;
  private final Path guarded;
  private final Semaphore threads;
  private final FutureTask<FileLock> locking = new FutureTask<>(this::waitForLock);
  private @Nullable FileChannel file;
  private boolean isFirstInProcess;

  private LockFile(Path given, Path guarded) throws IOException {
    path =
        requireNonNull(given.toAbsolutePath().getParent())
            .toRealPath()
            .resolve(given.getFileName());
    this.guarded = given.equals(guarded) ? path : guarded;
    threads = THREADS.computeIfAbsent(path, _ -> new Semaphore(1, true));
  }

  /** Locks a file, which it creates if need be, or fails with {@code ifHeld} as its message. */
  public static LockFile take(Path path, String ifHeld) throws IOException {
    return take(path, path, ifHeld);
  }

  /** The same, for a lock that guards another file, and belongs to that one's owner. */
  public static LockFile take(Path path, Path guarded, String ifHeld) throws IOException {
    LockFile lock = new LockFile(path, guarded);
    try {
      if (!lock.acquire(Duration.ZERO)) {
        throw new IOException(ifHeld);
      }
      return lock;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /**
   * Waits for the lock, and tells who holds it if that takes long. It then writes its own command's
   * name into the file, for the next to wait.
   *
   * @param what the file that the lock guards
   */
  public static LockFile await(Path path, Path what, Duration patience, Consumer<String> tell)
      throws IOException {
    LockFile lock = new LockFile(path, what);
    try {
      if (!lock.acquire(QUIET)) {
        if (patience.compareTo(QUIET) > 0) {
          tell.accept(
              "waiting up to %d s for %s, which is using %s."
                  .formatted(patience.toSeconds(), lock.holder(), what));
        }
        if (!lock.acquire(patience.minus(QUIET))) {
          throw new IOException(
              "%s is still using %s. Let it finish or stop it, and try again."
                  .formatted(lock.holder(), what));
        }
      }
      lock.writeName();
      return lock;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** A second call goes on where the first gave up. */
  private boolean acquire(Duration patience) throws IOException {
    long end = System.nanoTime() + patience.toNanos();
    try {
      if (!isFirstInProcess) {
        isFirstInProcess = threads.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
        if (!isFirstInProcess) {
          return false;
        }
        file = Ownership.PRIVATE.open(path, guarded);
        if (file.tryLock() != null) {
          return true;
        }
        if (!patience.isPositive()) {
          return false;
        }
        // Polling could miss every gap between a busy holder's turns. Closing the file ends this.
        Thread.ofPlatform().daemon().name("lock").start(locking);
      }
      locking.get(end - System.nanoTime(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException stillHeld) {
      return false;
    } catch (ExecutionException e) {
      throw new IOException("cannot lock " + path + ": " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + path + ".");
    }
  }

  /**
   * The kernel looks for deadlocks by process, and so refuses a wait that another thread would end.
   * A try is never refused for that, so it throws only for a real fault.
   */
  private FileLock waitForLock() throws IOException, InterruptedException {
    while (true) {
      try {
        return channel().lock();
      } catch (IOException refused) {
        FileLock lock = channel().tryLock();
        if (lock != null) {
          return lock;
        }
        Thread.sleep(RETRY);
      }
    }
  }

  private FileChannel channel() {
    return requireNonNull(file);
  }

  private String holder() throws IOException {
    if (!isFirstInProcess) {
      return "another task of this program";
    }
    ByteBuffer name = ByteBuffer.allocate(NAME_BYTES);
    channel().read(name, 0);
    String found = US_ASCII.decode(name.flip()).toString().strip();
    return found.isEmpty() ? "another process" : found;
  }

  /** The command's first two words, and no argument, which could be about a member. */
  private void writeName() {
    String words =
        Stream.of(System.getProperty("sun.java.command", "").split(" ", 4))
            .skip(1)
            .limit(2)
            .collect(Collectors.joining(" "));
    String name = "process %d (`quorate %s`)".formatted(ProcessHandle.current().pid(), words);
    try {
      channel().write(US_ASCII.encode(name + " ".repeat(NAME_BYTES)).limit(NAME_BYTES), 0);
    } catch (IOException diskFull) {
      // The lock holds without the name.
    }
  }

  @Override
  public synchronized void close() throws IOException {
    try {
      if (file != null) {
        file.close();
      }
    } finally {
      if (isFirstInProcess) {
        isFirstInProcess = false;
        threads.release();
      }
    }
  }
}
