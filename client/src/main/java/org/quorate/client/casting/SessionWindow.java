package org.quorate.client.casting;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Limits how many voters are between an open and their masks on one booth's connections, so that a
 * backlog waits here, in order and with no clock running, and not on the wire.
 *
 * <p>It is wide open while masks come quickly. Each voter whose masks were slow leaves her place
 * unfilled, and each whose masks were quick adds one. "Masks" means enough to cast with, so faulty
 * authorities do not narrow it.
 */
final class SessionWindow {

  /** Few enough for the slowest machine, and enough to fill its batches. */
  static final int LEAST = 32;

  static final int AT_FIRST = 256;

  /** Room for 9,000 voters a second who each wait a second for stalling authorities. */
  private static final int MOST = 16_384;

  private static final class Places extends Semaphore {
    Places() {
      super(AT_FIRST, true);
    }

    void add(int count) {
      if (count >= 0) {
        release(count);
      } else {
        reducePermits(-count);
      }
    }
  }

  /** One voter's hold on a place. Entering or leaving twice in a row does nothing. */
  final class Pass {
    private final AtomicBoolean inside = new AtomicBoolean();

    void enter() throws InterruptedException {
      if (!inside.get()) {
        places.acquire();
        entered();
        inside.set(true);
      }
    }

    void leave() {
      leave(0);
    }

    void leaveWithMasks(long tookNanos) {
      leave(tookNanos > RetryTiming.CONGESTED ? -1 : 1);
    }

    /** Too few authorities served her. They may be restarting, and are slow when they return. */
    void leaveUnserved() {
      leave(-1);
    }

    private void leave(int change) {
      if (inside.getAndSet(false)) {
        places.add(1 + left(change));
      }
    }
  }

  private final Places places = new Places();
  private int limit = AT_FIRST;
  private int taken;

  Pass pass() {
    return new Pass();
  }

  private synchronized void entered() {
    taken++;
  }

  /** Returns by how much the limit moved. */
  private synchronized int left(int change) {
    int before = limit;
    limit = Math.clamp((change < 0 ? Math.min(limit, taken) : limit) + (long) change, LEAST, MOST);
    taken--;
    return limit - before;
  }
}
