package org.quorate.replica.worker;

import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.quorate.net.Metrics;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Item;

/** Times the steps of a worker's own batches of ballots, for its metrics. Thread-safe. */
final class BatchTimes {
  private final Timer gathering;
  private final Timer certifying;
  private final Timer ordering;

  /** When each batch that awaits its place got its certificate, by its first member. */
  private final Map<Integer, Long> certifiedAt = new ConcurrentHashMap<>();

  BatchTimes(Metrics metrics) {
    gathering = metrics.timer("quorate.batch.gather", "From a post until its batch is spread");
    certifying =
        metrics.timer("quorate.batch.certify", "From spreading a batch to its certificate");
    ordering = metrics.timer("quorate.batch.order", "From a batch's certificate to its commit");
  }

  void spread(long postedNanos) {
    gathering.record(System.nanoTime() - postedNanos, TimeUnit.NANOSECONDS);
  }

  void certifiedIn(long millis) {
    certifying.record(millis, TimeUnit.MILLISECONDS);
  }

  void certified(BatchHeader batch) {
    Item first = batch.items().getFirst();
    if (first.kind() == Item.Kind.BALLOT) {
      certifiedAt.putIfAbsent(first.key(), System.nanoTime());
    }
  }

  void decided(BatchHeader batch) {
    Item first = batch.items().getFirst();
    Long since = first.kind() == Item.Kind.BALLOT ? certifiedAt.remove(first.key()) : null;
    if (since != null) {
      ordering.record(System.nanoTime() - since, TimeUnit.NANOSECONDS);
    }
  }
}
