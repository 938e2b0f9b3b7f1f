package org.quorate.authority.issuing;

import java.util.concurrent.locks.LockSupport;
import org.quorate.protocol.masking.Sealer;

/**
 * Keeps a sealer stocked with prepared sessions. They are made in bulk on a thread of their own, so
 * no waiting voter pays for them. When the stock runs out, an open prepares its own.
 */
final class SessionStock implements AutoCloseable {
  /** A few milliseconds of work. */
  private static final int BULK = 16;

  /** Under half a megabyte, and a third of a second of one server's share of a peak. */
  private static final int FULL = 192;

  private final Sealer sealer;
  private final Thread thread;

  SessionStock(Sealer sealer) {
    this.sealer = sealer;
    thread = Thread.ofPlatform().daemon().name("cast-stock").start(this::refill);
  }

  /** Call it after sessions have been opened. */
  void used() {
    if (sealer.prepared() <= FULL - BULK) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void refill() {
    while (!Thread.currentThread().isInterrupted()) {
      if (sealer.prepared() <= FULL - BULK) {
        sealer.prepare(BULK);
      } else {
        LockSupport.park(this);
      }
    }
  }
}
