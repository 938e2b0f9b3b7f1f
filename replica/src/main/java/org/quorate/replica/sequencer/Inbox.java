package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * What waits for the sequencer's thread. Each sender has its own share, so none crowds out another.
 */
final class Inbox {
  /** One sender's share, in bytes: a few of the largest messages. */
  static final int MAX_BYTES_PER_SENDER = 4 * Sequencer.MAX_MESSAGE_BYTES;

  /** What a message is charged beyond its bytes, which bounds their number. */
  private static final int OVERHEAD_BYTES = 1024;

  /** Something received. */
  sealed interface Letter {}

  record FromPeer(int replica, byte[] message) implements Letter {}

  record FromWorker(Certificate certificate) implements Letter {}

  record Acked(BatchHeader header, Ack ack) implements Letter {}

  /** An order to retire, and who waits for it. */
  record FromOperator(CompletableFuture<Void> retired) implements Letter {}

  private final long[] bytesBySender;
  private List<Letter> letters = new ArrayList<>();
  private boolean closed;

  Inbox(int replicas) {
    bytesBySender = new long[replicas + 1];
  }

  /** Adds a letter, or drops it if the sender's share is full. */
  synchronized void offer(int sender, int bytes, Letter letter) {
    if (!closed && bytesBySender[sender] + bytes <= MAX_BYTES_PER_SENDER) {
      bytesBySender[sender] += bytes + (long) OVERHEAD_BYTES;
      letters.add(letter);
      notifyAll();
    }
  }

  /** Takes every letter, waiting at most the given time for the first. */
  synchronized List<Letter> takeAll(long waitMs) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs);
    for (long left; letters.isEmpty() && !closed && (left = deadline - System.nanoTime()) > 0; ) {
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    List<Letter> taken = letters;
    letters = new ArrayList<>();
    Arrays.fill(bytesBySender, 0);
    return taken;
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  synchronized boolean isClosed() {
    return closed;
  }
}
