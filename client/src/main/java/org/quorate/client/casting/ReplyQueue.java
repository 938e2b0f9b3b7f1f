package org.quorate.client.casting;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Replies to the requests that one voter has in flight, in order of arrival. Only the thread that
 * made the mailbox may read it. Deadlines are values of {@link System#nanoTime}.
 */
final class ReplyQueue<T> {

  /** What came back from node {@code from}; {@code value} is null if the request failed. */
  record Letter<T>(int from, @Nullable T value, long arrived) {}

  private final Thread reader = Thread.currentThread();
  private final Queue<Letter<T>> letters = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unread = new AtomicInteger();
  private volatile int wanted = Integer.MAX_VALUE;
  private int expected;

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are delivered as a letter.
  void expect(int from, CompletableFuture<? extends T> reply) {
    expected++;
    reply.whenComplete(
        (value, failure) -> {
          letters.add(new Letter<>(from, value, System.nanoTime()));
          if (unread.incrementAndGet() == wanted) {
            LockSupport.unpark(reader);
          }
        });
  }

  /** How many letters are unread or still on their way. */
  int expected() {
    return expected;
  }

  /** How many letters are here to be read. */
  int unread() {
    return unread.get();
  }

  /** The next letter, or null if none has come by the deadline. */
  @Nullable Letter<T> next(long deadline) throws InterruptedException {
    await(1, deadline);
    Letter<T> letter = letters.poll();
    if (letter != null) {
      unread.decrementAndGet();
      expected--;
    }
    return letter;
  }

  /** Sleeps until so many letters are here or the deadline passes, waking only once. */
  void await(int count, long deadline) throws InterruptedException {
    wanted = count;
    try {
      while (true) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        long left = deadline - System.nanoTime();
        if (unread.get() >= count || left <= 0) {
          return;
        }
        LockSupport.parkNanos(this, left);
      }
    } finally {
      wanted = Integer.MAX_VALUE;
    }
  }
}
