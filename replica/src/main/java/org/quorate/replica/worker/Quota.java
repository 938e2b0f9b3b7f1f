package org.quorate.replica.worker;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.base.TokenBucket;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Item;

/**
 * How many bytes each replica may have this worker store. A replica earns them with entries that
 * reach the log, so one that sends repeats, or batches that it never has ordered, cannot fill
 * honest disks. An honest one wastes only the copies that voters also posted elsewhere.
 *
 * <p>A batch that the log has not decided cannot be deleted, so those have a bound that time does
 * not raise.
 */
final class Quota {
  /** Many times what a worker may have on its way during an outage. */
  static final long BURST_BYTES = 64 << 20;

  /** A logged entry earns this many times its size: a voter may post to several replicas. */
  static final int EARNED_PER_BYTE = 6;

  /** Lets an honest replica that ran out earn again; 2.8 GB of a liar's in 48 hours. */
  static final int FREE_BYTES_PER_SECOND = 16 << 10;

  /** What the least batch is charged, for its place in memory and its ack. */
  private static final int LEAST_BYTES = 1 << 10;

  /** The same towards the bound on undecided batches, which makes that 4,096 of them. */
  private static final int LEAST_UNDECIDED_BYTES = 16 << 10;

  private final List<TokenBucket> balances;

  /** What this run has taken and the log has not decided, with its cost. */
  private final Map<BatchHeader, Integer> undecided = new HashMap<>();

  private final long[] undecidedBytes;

  Quota(int replicas, LongSupplier nanos) {
    balances = Stream.generate(() -> bucket(BURST_BYTES, nanos)).limit(replicas).toList();
    undecidedBytes = new long[replicas + 1];
  }

  static TokenBucket bucket(long bytes, LongSupplier nanos) {
    return new TokenBucket(bytes, Duration.ofSeconds(1).toNanos() / FREE_BYTES_PER_SECOND, nanos);
  }

  static int costWhileUndecided(Batch batch) {
    return Math.max(LEAST_UNDECIDED_BYTES, batch.encode().length);
  }

  /** Charges its origin for a batch, each time it comes, unless that is past either bound. */
  synchronized boolean take(Batch batch) {
    int origin = batch.header().origin();
    boolean known = undecided.containsKey(batch.header());
    if ((!known && undecidedBytes[origin] >= BURST_BYTES)
        || !spend(origin, Math.max(LEAST_BYTES, batch.encode().length))) {
      return false;
    }
    if (!known) {
      undecided.put(batch.header(), costWhileUndecided(batch));
      undecidedBytes[origin] += costWhileUndecided(batch);
    }
    return true;
  }

  /** Makes room. Call it whenever the log may have grown. */
  synchronized void dropDecided(Predicate<Item> decided) {
    for (var each = undecided.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<BatchHeader, Integer> batch = each.next();
      if (batch.getKey().items().stream().allMatch(decided)) {
        undecidedBytes[batch.getKey().origin()] -= batch.getValue();
        each.remove();
      }
    }
  }

  /** Charges these bytes, unless the replica is in debt. */
  boolean spend(int origin, int bytes) {
    return balances.get(origin - 1).trySpend(bytes);
  }

  /** Credits the replica whose entries of this total size have reached the log. */
  void earn(int origin, long bytes) {
    balances.get(origin - 1).earn(bytes * EARNED_PER_BYTE);
  }
}
