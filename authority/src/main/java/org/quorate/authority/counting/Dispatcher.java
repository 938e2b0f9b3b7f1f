package org.quorate.authority.counting;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.client.reading.CertifiedLog;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads ranges of the log over shards and local cores, and hands their counts back in order. A
 * range that a shard fails is counted here. For the counter's thread alone.
 */
public final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  /** Between tries of a shard that has failed. */
  private static final Duration SHARD_REST = Duration.ofSeconds(10);

  /** The sums of bands that may wait behind a slow count, at some kilobytes each. */
  private static final int MAX_WAITING_BANDS = 4096;

  /** However many bands there are, this many counts may wait. */
  private static final int LEAST_WAITING = 32;

  /** How often the local allowance is read again while nothing finishes. */
  private static final long RECHECK_MILLIS = 50;

  /** Takes the counts in log order. */
  interface Sink {
    void accept(Count.Segment segment) throws IOException;
  }

  private final Authority self;
  private final Network network;
  private final LocalCounting local;
  private final LongToIntFunction allowance;
  private final int maxWaiting;

  /** Each shard appears once for every further range that it may be given. */
  private final Queue<Endpoint> idleShards = new ConcurrentLinkedQueue<>();

  /** Those that have failed, and have not counted a range since. Nothing waits for them. */
  private final Set<Endpoint> resting = ConcurrentHashMap.newKeySet();

  private final AtomicInteger runningLocally = new AtomicInteger();
  private final Semaphore finished = new Semaphore(0);

  /** {@code allowance} maps the entries left to the ranges that may run locally at once. */
  public Dispatcher(
      Authority self,
      Network network,
      LocalCounting local,
      List<Endpoint> shards,
      LongToIntFunction allowance) {
    this.self = self;
    this.network = network;
    this.local = local;
    this.allowance = allowance;
    maxWaiting =
        Math.max(LEAST_WAITING, MAX_WAITING_BANDS / self.parameters().sections().bands().size());
    for (int i = 0; i < Shard.WIDTH; i++) {
      idleShards.addAll(shards);
    }
  }

  /** Counts between two positions. On failure the sink has had a prefix of that. */
  void count(CertifiedLog log, long from, long to, Sink sink)
      throws IOException, InterruptedException {
    Deque<CompletableFuture<Count.Segment>> started = new ArrayDeque<>();
    long next = from;
    while (next < to || !started.isEmpty()) {
      finished.drainPermits();
      if (!started.isEmpty() && started.getFirst().isDone()) {
        sink.accept(result(started.removeFirst()));
        continue;
      }
      long end = Math.min(to, (next / LocalCounting.RANGE + 1) * LocalCounting.RANGE);
      boolean more = next < end && started.size() < maxWaiting;
      Endpoint shard = more ? takeShard() : null;
      int allowed = Math.clamp(allowance.applyAsInt(to - next), 1, local.width());
      if (shard != null || (more && runningLocally.get() < allowed)) {
        var count = shard != null ? onShard(shard, log, next, end) : locally(log, next, end);
        Futures.then(count, (_, _) -> finished.release());
        started.add(count);
        next = end;
      } else {
        var _ = finished.tryAcquire(RECHECK_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
  }

  private @Nullable Endpoint takeShard() {
    Endpoint shard =
        idleShards.stream().filter(one -> !resting.contains(one)).findFirst().orElse(null);
    return shard != null && idleShards.remove(shard) ? shard : null;
  }

  /** Gives it the range that it failed, again and again, until it counts that. */
  private void tryLater(Endpoint shard, CertifiedLog log, long from, long to) {
    network.after(
        SHARD_REST,
        () ->
            Futures.then(
                Shard.ask(self, network, shard, log, from, to),
                (segment, _) -> {
                  if (segment == null) {
                    tryLater(shard, log, from, to);
                  } else {
                    resting.remove(shard);
                  }
                }));
  }

  private CompletableFuture<Count.Segment> locally(CertifiedLog log, long from, long to) {
    runningLocally.incrementAndGet();
    return local.count(log, from, to).whenComplete((_, _) -> runningLocally.decrementAndGet());
  }

  private CompletableFuture<Count.Segment> onShard(
      Endpoint shard, CertifiedLog log, long from, long to) {
    return Shard.ask(self, network, shard, log, from, to)
        .thenApply(
            segment -> {
              idleShards.add(shard);
              return segment;
            })
        .exceptionallyCompose(
            failure -> {
              String cause = Futures.cause(failure).getMessage();
              LOG.warn("counting from {} here, since shard {} failed: {}", from, shard, cause);
              if (resting.add(shard)) {
                tryLater(shard, log, from, to);
              }
              idleShards.add(shard);
              return locally(log, from, to);
            });
  }

  private static Count.Segment result(CompletableFuture<Count.Segment> done)
      throws IOException, InterruptedException {
    try {
      return done.get();
    } catch (ExecutionException e) {
      if (Futures.cause(e) instanceof Halt halt) {
        throw halt;
      }
      throw new IOException(Futures.cause(e).toString(), e);
    }
  }
}
