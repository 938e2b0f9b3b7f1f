package org.quorate.net;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that one organisation's unfinished answers hold in a client, over all of its servers
 * and connections. Thread-safe.
 */
final class UnfinishedAnswers {
  /** Room for the longest answer, and yet every liar together fills only a part of the heap. */
  static final long MAX_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 24, Request.LONGEST_ANSWER + (1 << 20), 64 << 20);

  private final AtomicLong held = new AtomicLong();

  /** Counts more, and tells whether the sum is still within the bound. */
  boolean hold(long bytes) {
    return held.addAndGet(bytes) <= MAX_BYTES;
  }

  void release(long bytes) {
    held.addAndGet(-bytes);
  }
}
