package org.quorate.voter;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.quorate.protocol.Blame;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MemberKey;
import org.quorate.protocol.Step;
import org.quorate.protocol.Voter;
import org.quorate.protocol.Voter.In;
import org.quorate.protocol.VoterSession;
import org.quorate.wire.Batcher;

/**
 * The voters' curve arithmetic, batched across all who are at the same step.
 *
 * <p>When this process is short of CPU, new voters wait at {@link #admit} and those already in a
 * session go first, so that sessions do not grow stale in a queue.
 */
final class Curve implements AutoCloseable {

  /** Voters per batch: enough to fill the vector lanes, and under 20 ms of the dearest step. */
  private static final int MAX_BATCH = 32;

  /** The least time between one step's batches. Under load she waits half of it at each step. */
  private static final Duration GATHER = Duration.ofMillis(3);

  /** Steps queued or running, per thread, beyond which no new voter is let in. */
  private static final int BACKLOG_PER_THREAD = 4 * MAX_BATCH;

  /** One batch-shaped function, with a single-item face. */
  final class Operation<I, O> {
    private final Batcher<I, O> batcher;

    private Operation(String name, int threads, Function<List<I>, List<O>> work) {
      batcher = batcher(name, threads, inputs -> run(work, inputs));
    }

    CompletableFuture<O> submit(I input) {
      backlog.incrementAndGet();
      return batcher.submit(input);
    }

    private List<O> run(Function<List<I>, List<O>> work, List<I> inputs) {
      cores.acquireUninterruptibly();
      try {
        return work.apply(inputs);
      } finally {
        cores.release();
        backlog.addAndGet(-inputs.size());
      }
    }
  }

  private final Voter voter;
  private final RandomGenerator choices;
  private final Semaphore cores;
  private final AtomicInteger backlog = new AtomicInteger();
  private final List<Batcher<?, ?>> batchers = new ArrayList<>();
  private final Batcher<Credential, MemberKey> entrance;
  private volatile boolean closed;
  final Operation<In<byte[]>, Step<byte[]>> open;
  final Operation<In<byte[]>, Step<List<byte[]>>> requestMasks;
  final Operation<In<Map<Integer, byte[]>>, Step<List<Blame>>> takeMasks;
  final Operation<In<byte[]>, Step<List<Integer>>> takeStandby;
  final Operation<In<boolean[]>, Step<byte[]>> commit;
  final Operation<In<byte[]>, Step<byte[]>> respond;
  final Operation<In<byte[]>, Step<byte[]>> finish;

  /** At most {@code threads} batches run at once. Each step has threads for its share of them. */
  Curve(Manifest manifest, int threads, RandomGenerator choices) {
    this.choices = choices;
    voter = new Voter(manifest);
    cores = new Semaphore(threads, true);
    entrance =
        batcher(
            "enter",
            1,
            credentials -> {
              while (backlog.get() > threads * BACKLOG_PER_THREAD && !closed) {
                LockSupport.parkNanos(GATHER.toNanos());
              }
              return MemberKey.derive(manifest, credentials);
            });
    int half = Math.ceilDiv(threads, 2);
    int quarter = Math.ceilDiv(threads, 4);
    open = new Operation<>("open", quarter, voter::open);
    requestMasks = new Operation<>("ask", quarter, voter::requestMasks);
    takeMasks = new Operation<>("masks", half, voter::takeMasks);
    takeStandby = new Operation<>("standby", half, voter::takeStandby);
    commit = new Operation<>("commit", threads, voter::commit);
    respond = new Operation<>("respond", quarter, voter::respond);
    finish = new Operation<>("finish", half, voter::finish);
  }

  /** Waits for her turn, first come first served, and derives her key. */
  MemberKey admit(Credential credential) throws InterruptedException {
    return Futures.await(entrance.submit(credential));
  }

  VoterSession begin(MemberKey key, int sealer) {
    return voter.begin(key, sealer, choices);
  }

  @Override
  public void close() {
    closed = true;
    batchers.forEach(Batcher::close);
  }

  /**
   * Its queue has no bound of its own: a voter is never refused, and waits in one place at once.
   */
  private <I, O> Batcher<I, O> batcher(String step, int threads, Function<List<I>, List<O>> work) {
    var batcher =
        new Batcher<>("voter-" + step, threads, MAX_BATCH, Integer.MAX_VALUE, GATHER, work);
    batchers.add(batcher);
    return batcher;
  }
}
