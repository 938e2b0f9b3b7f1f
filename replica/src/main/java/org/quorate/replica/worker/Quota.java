package org.quorate.replica.worker;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.quorate.base.TokenBucket;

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

  private final List<TokenBucket> balances;

  Quota(int replicas, LongSupplier nanos) {
    long trickleNanos = Duration.ofSeconds(1).toNanos() / FREE_BYTES_PER_SECOND;
    balances =
        Stream.generate(() -> new TokenBucket(BURST_BYTES, trickleNanos, nanos))
            .limit(replicas)
            .toList();
  }

  /** Charges for a batch, unless the replica is in debt. */
  boolean spend(int origin, int bytes) {
    return balances.get(origin - 1).trySpend(bytes);
  }

  /** Credits the replica whose entries of this total size have reached the log. */
  void earn(int origin, long bytes) {
    balances.get(origin - 1).earn(bytes * EARNED_PER_BYTE);
  }
}
