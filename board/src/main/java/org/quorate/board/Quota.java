package org.quorate.board;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * How many bytes each replica may have this worker store. A replica earns them with entries that
 * reach the log, so one that sends repeats, or batches that it never has ordered, cannot fill
 * honest disks. An honest one wastes only the copies that voters also posted elsewhere.
 */
final class Quota {
  /** Many times what a worker may have on its way during an outage. */
  static final long BURST_BYTES = 64 << 20;

  /** A logged entry earns this many times its size: a voter may post to several replicas. */
  static final int EARNED_PER_BYTE = 6;

  /** Lets an honest replica that ran out earn again; 2.8 GB of a liar's in 48 hours. */
  static final int FREE_BYTES_PER_SECOND = 16 << 10;

  private final LongSupplier nanos;
  private final double[] balance;
  private long refilledAt;

  Quota(int replicas, LongSupplier nanos) {
    this.nanos = nanos;
    balance = new double[replicas + 1];
    Arrays.fill(balance, BURST_BYTES);
    refilledAt = nanos.getAsLong();
  }

  /** Charges for a batch, unless the replica is in debt. */
  synchronized boolean spend(int origin, int bytes) {
    long now = nanos.getAsLong();
    for (int replica = 1; replica < balance.length; replica++) {
      add(replica, (now - refilledAt) / 1e9 * FREE_BYTES_PER_SECOND);
    }
    refilledAt = now;
    if (balance[origin] <= 0) {
      return false;
    }
    balance[origin] -= bytes;
    return true;
  }

  /** Credits the replica whose entries of this total size have reached the log. */
  synchronized void earn(int origin, long bytes) {
    add(origin, (double) bytes * EARNED_PER_BYTE);
  }

  private void add(int origin, double bytes) {
    balance[origin] = Math.min(BURST_BYTES, balance[origin] + bytes);
  }
}
