package org.quorate.replica.whole;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Condition;
import java.util.stream.BaseStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.helpers.NOPLogger;

/**
 * What {@link SimLoader} calls in place of the JDK's clocks, threads, timed waits and syncs. Each
 * method stands for the one of its name. An instance method takes its object first.
 */
public final class SimJdk {
  private SimJdk() {}

  public static long nanoTime() {
    return SimThreads.current().nanos;
  }

  /** Real threads share the output's lock. */
  public static Logger getLogger(Class<?> unused) {
    return NOPLogger.NOP_LOGGER;
  }

  public static Instant now() {
    return SimThreads.current().clock.instant();
  }

  public static long currentTimeMillis() {
    return now().toEpochMilli();
  }

  public static int nextInt(ThreadLocalRandom unused, int bound) {
    return (int) (nanoTime() % bound);
  }

  public static int nextInt(ThreadLocalRandom unused) {
    return (int) nanoTime();
  }

  public static <T> BaseStream<T, ?> parallel(Stream<T> stream) {
    return stream;
  }

  public static IntStream parallel(IntStream stream) {
    return stream;
  }

  public static Thread start(Thread.Builder.OfPlatform unused, Runnable task) {
    return SimThreads.current().start(task);
  }

  public static Thread start(Thread.Builder.OfVirtual unused, Runnable task) {
    return SimThreads.current().start(task);
  }

  public static Thread startVirtualThread(Runnable task) {
    return SimThreads.current().start(task);
  }

  public static Thread unstarted(Thread.Builder.OfPlatform unused, Runnable task) {
    return SimThreads.current().unstarted(task);
  }

  public static ThreadFactory factory(Thread.Builder.OfPlatform unused) {
    return SimThreads.current()::unstarted;
  }

  public static ExecutorService newVirtualThreadPerTaskExecutor() {
    return Executors.newThreadPerTaskExecutor(SimThreads.current()::unstarted);
  }

  public static void sleep(Duration time) throws Exception {
    await(new CountDownLatch(1), time.toNanos(), TimeUnit.NANOSECONDS);
  }

  public static void sleep(long millis) throws Exception {
    sleep(Duration.ofMillis(millis));
  }

  public static boolean await(CountDownLatch latch, long time, TimeUnit unit) throws Exception {
    return endsWithin(unit.toNanos(time), latch::await);
  }

  public static boolean await(Condition condition, long time, TimeUnit unit) throws Exception {
    return endsWithin(unit.toNanos(time), condition::await);
  }

  public static long awaitNanos(Condition condition, long nanos) throws Exception {
    long end = nanoTime() + nanos;
    endsWithin(nanos, condition::await);
    return end - nanoTime();
  }

  public static boolean tryAcquire(Semaphore semaphore, long time, TimeUnit unit) throws Exception {
    return endsWithin(unit.toNanos(time), semaphore::acquire);
  }

  public static void timedWait(TimeUnit unit, Object monitor, long time) throws Exception {
    var notice = SimThreads.current().notices.computeIfAbsent(monitor, _ -> new CountDownLatch(1));
    Runnable retake = SimMonitors.release(monitor);
    try {
      await(notice, time, unit);
    } finally {
      retake.run();
    }
  }

  public static void parkNanos(Object unused, long nanos) throws Exception {
    Thread self = Thread.currentThread();
    try {
      await(
          SimThreads.current().notices.computeIfAbsent(self, _ -> new CountDownLatch(1)),
          nanos,
          TimeUnit.NANOSECONDS);
    } catch (InterruptedException closing) {
      self.interrupt();
    }
  }

  public static void unpark(Thread thread) {
    notifyAll(thread);
  }

  /** Work takes no simulated time. */
  public static long getProcessCpuTime(OperatingSystemMXBean unused) {
    return 0;
  }

  public static void notifyAll(Object monitor) {
    CountDownLatch notice = SimThreads.current().notices.remove(monitor);
    if (notice != null) {
      notice.countDown();
    }
  }

  public static <T> T get(CompletableFuture<T> future, long time, TimeUnit unit) throws Exception {
    return SimThreads.current().within(unit.toNanos(time), future::get);
  }

  public static <T> Future<T> poll(CompletionService<T> answers, long time, TimeUnit unit)
      throws Exception {
    try {
      return SimThreads.current().within(unit.toNanos(time), answers::take);
    } catch (TimeoutException late) {
      return null;
    }
  }

  public static <T> CompletableFuture<T> completeOnTimeout(
      CompletableFuture<T> future, T value, long time, TimeUnit unit) {
    SimThreads.current().after(unit.toNanos(time), () -> future.complete(value));
    return future;
  }

  /** For the steps of futures that name no executor. */
  public static Executor commonPool() {
    return SimThreads.current()::start;
  }

  public static Executor delayedExecutor(long time, TimeUnit unit, Executor executor) {
    return task -> SimThreads.current().after(unit.toNanos(time), () -> executor.execute(task));
  }

  public static FileChannel open(Path file, OpenOption... options) throws IOException {
    return SimThreads.current().files.opened(file, FileChannel.open(file, options));
  }

  public static int write(FileChannel channel, ByteBuffer bytes, long position) throws IOException {
    return SimThreads.current().files.write(channel, bytes, position);
  }

  public static void force(FileChannel channel, boolean unused) throws Exception {
    SimFiles files = SimThreads.current().files;
    long takesMs = files.syncMs(channel);
    files.sync(channel);
    if (takesMs > 0) {
      try {
        sleep(takesMs);
      } catch (InterruptedException closing) {
        Thread.currentThread().interrupt();
        throw new ClosedByInterruptException();
      }
    }
  }

  public static FileChannel open(
      Path file, Set<? extends OpenOption> options, FileAttribute<?>... modes) throws IOException {
    FileChannel channel = FileChannel.open(file, options, modes);
    SimFiles files = SimThreads.current().files;
    boolean isPending =
        StackWalker.getInstance()
            .walk(calls -> calls.anyMatch(call -> call.getClassName().endsWith(".PendingFile")));
    return isPending ? files.openedPending(file, channel) : files.opened(file, channel);
  }

  private interface Wait {
    void block() throws InterruptedException;
  }

  private static boolean endsWithin(long nanos, Wait wait) throws Exception {
    Callable<Boolean> call =
        () -> {
          wait.block();
          return true;
        };
    try {
      return SimThreads.current().within(nanos, call);
    } catch (TimeoutException late) {
      return false;
    }
  }
}
