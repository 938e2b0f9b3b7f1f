package org.quorate.authority.counting;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.base.RecentMedian;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;

/**
 * Spreads ranges of the log over shards, local cores and idle servers, and hands their counts back
 * in order. Each takes a new range when it has room, so the quick take more. A range that fails or
 * is late goes to another, and the first count of it is used. For the counter's thread alone.
 */
public final class Dispatcher {
  /** The counts that may wait behind a slow one, if they fit in the heap. */
  private static final int MOST_WAITING = 4096;

  /** How often it looks for room and for late ranges while nothing finishes. */
  private static final long RECHECK_MILLIS = 50;

  /** A range is late after this many times the usual time, and a second at least. */
  private static final int LATE_FACTOR = 3;

  private static final long LEAST_LATE = Duration.ofSeconds(1).toNanos();

  /** Takes the counts in log order. */
  interface Sink {
    void accept(Count.Segment segment) throws IOException;
  }

  /** A range that has been handed out, and that the sink has not had. */
  private static final class Range {
    final long from;
    final long to;
    int running;
    long lastStarted;

    /** Its first count, or the failure of a local one. */
    @Nullable CompletableFuture<Count.Segment> outcome;

    Range(long from, long to) {
      this.from = from;
      this.to = to;
    }
  }

  /** One count of a range: by a shard, or locally if that is null. */
  private record Assignment(
      Range range,
      @Nullable ShardLink shard,
      long started,
      CompletableFuture<Count.Segment> count) {}

  private final LocalCounting local;
  private final Function<Endpoint, ShardLink> newLink;
  private final List<ShardLink> shards;
  private final Supplier<List<Endpoint>> idleServers;
  private final Map<Endpoint, ShardLink> servers = new HashMap<>();
  private final LongToIntFunction allowance;
  private final int rangeEntries;
  private final int maxWaiting;
  private final Deque<Range> ranges = new ArrayDeque<>();
  private final List<Assignment> assignments = new ArrayList<>();
  private final RecentMedian usualNanos = new RecentMedian(15, 0);
  private final Semaphore finished = new Semaphore(0);

  /** A new head costs each shard several round trips, so one serves for all that it covers. */
  private @Nullable CertifiedLog inUse;

  /**
   * @param idleServers this authority's other servers, while no member needs them
   * @param allowance maps the entries left to the ranges that may run locally at once
   */
  public Dispatcher(
      Authority self,
      Network network,
      LocalCounting local,
      List<Endpoint> shards,
      Supplier<List<Endpoint>> idleServers,
      LongToIntFunction allowance) {
    this.local = local;
    this.newLink = endpoint -> new ShardLink(self, network, endpoint);
    this.shards = shards.stream().map(newLink).toList();
    this.idleServers = idleServers;
    this.allowance = allowance;
    RangeRoom room = RangeRoom.of(self.parameters());
    rangeEntries = room.entries();
    maxWaiting = Math.min(MOST_WAITING, room.fitting(1));
  }

  /**
   * Gives the sink the counts from {@code from} to {@code goal}, for about {@code time} at most,
   * and tells whether it has had them all. Meanwhile it hands out ranges up to {@code limit}, so
   * that no core waits for the next call. That call goes on from where the sink is, and has the
   * same goal or one from this limit on.
   */
  boolean count(CertifiedLog log, long from, long goal, long limit, Duration time, Sink sink)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    local.logHas(log.size());
    for (long next = from; next < goal; ) {
      finished.drainPermits();
      assignments.removeIf(this::collect);
      handOut(log, next, goal, limit);
      var outcome = ranges.isEmpty() ? null : ranges.getFirst().outcome;
      if (System.nanoTime() - began > time.toNanos()) {
        return false;
      } else if (outcome == null) {
        var _ = finished.tryAcquire(RECHECK_MILLIS, TimeUnit.MILLISECONDS);
      } else {
        Count.Segment segment = result(outcome);
        next = ranges.removeFirst().to;
        sink.accept(segment);
      }
    }
    return true;
  }

  /** Only a local failure is final: a shard's may be its own fault. */
  private boolean collect(Assignment one) {
    if (!one.count.isDone()) {
      return false;
    }
    one.range.running--;
    if (!one.count.isCompletedExceptionally()) {
      usualNanos.add(System.nanoTime() - one.started);
      one.range.outcome = one.count;
    } else if (one.shard == null && one.range.outcome == null) {
      one.range.outcome = one.count;
    }
    return true;
  }

  private Count.Segment result(CompletableFuture<Count.Segment> done) throws IOException {
    if (!done.isCompletedExceptionally()) {
      return done.resultNow();
    }
    ranges.clear();
    Throwable cause = Futures.cause(done.exceptionNow());
    if (cause instanceof Halt halt) {
      throw halt;
    }
    throw new IOException(cause.toString(), cause);
  }

  /** Failed ranges go first, then new ones, and late ones only to those with nothing to do. */
  private void handOut(CertifiedLog log, long counted, long goal, long limit) {
    for (Range range : ranges) {
      if (range.outcome == null && range.running == 0) {
        // An invalid entry fails at every shard, and only a local count halts on it.
        if (hasLocalRoom(limit - counted)) {
          start(log, range, null);
        } else if (!place(log, range, limit - counted)) {
          return;
        }
      }
    }
    long next = ranges.isEmpty() ? counted : ranges.getLast().to;
    while (next < limit && ranges.size() < maxWaiting) {
      long aligned = (next / rangeEntries + 1) * rangeEntries;
      Range range = new Range(next, Math.min(aligned, next < goal ? goal : limit));
      if (!place(log, range, limit - next)) {
        return;
      }
      ranges.add(range);
      next = range.to;
    }
    ranges.stream()
        .filter(range -> range.outcome == null && isLate(range.lastStarted))
        .forEach(range -> repeat(log, range));
  }

  private boolean place(CertifiedLog log, Range range, long left) {
    ShardLink shard = leastBusy(shards.stream());
    if (shard == null && !hasLocalRoom(left)) {
      shard = leastBusy(servers());
      if (shard == null) {
        return false;
      }
    }
    start(log, range, shard);
    return true;
  }

  private void repeat(CertifiedLog log, Range range) {
    ShardLink shard = leastBusy(Stream.concat(shards.stream(), servers()));
    if (load(null) == 0) {
      start(log, range, null);
    } else if (shard != null && load(shard) == 0) {
      start(log, range, shard);
    }
  }

  private void start(CertifiedLog latest, Range range, @Nullable ShardLink shard) {
    CertifiedLog log = inUse != null && inUse.size() >= range.to ? inUse : latest;
    inUse = log;
    var count =
        shard == null
            ? local.count(log, range.from, range.to)
            : shard.count(log, range.from, range.to);
    Futures.then(count, (_, _) -> finished.release());
    range.running++;
    range.lastStarted = System.nanoTime();
    assignments.add(new Assignment(range, shard, range.lastStarted, count));
  }

  /** Beside working shards it keeps as short a queue as they do, so that all end together. */
  private boolean hasLocalRoom(long left) {
    boolean alone = shards.stream().allMatch(shard -> shard.width() == 0);
    int width = alone ? local.width() : local.sharedWidth();
    return load(null) < Math.clamp(allowance.applyAsInt(left), 1, width);
  }

  private Stream<ShardLink> servers() {
    return idleServers.get().stream().map(server -> servers.computeIfAbsent(server, newLink));
  }

  /** Among those that have room, and are late with nothing. */
  private @Nullable ShardLink leastBusy(Stream<ShardLink> links) {
    return links
        .filter(link -> load(link) < link.width())
        .filter(link -> assignedTo(link).noneMatch(one -> isLate(one.started)))
        .min(Comparator.comparingLong(this::load))
        .orElse(null);
  }

  private long load(@Nullable ShardLink shard) {
    return assignedTo(shard).count();
  }

  private Stream<Assignment> assignedTo(@Nullable ShardLink shard) {
    return assignments.stream().filter(one -> Objects.equals(one.shard, shard));
  }

  private boolean isLate(long started) {
    return System.nanoTime() - started > Math.max(LEAST_LATE, LATE_FACTOR * usualNanos.value());
  }
}
