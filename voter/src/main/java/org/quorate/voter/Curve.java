package org.quorate.voter;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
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
 * session go first, so that sessions do not grow stale in the queue.
 */
final class Curve implements AutoCloseable {

  /** Steps of any kind per batch: enough to fill vector lanes, and a few milliseconds of work. */
  private static final int MAX_BATCH = 96;

  /** The least time between batches under load. A voter pays it at each of her seven steps. */
  private static final Duration GATHER = Duration.ofMillis(1);

  /** Voters let in per pass through the queue. Enough for 10,000 a second at 12 ms a pass. */
  private static final int ADMITTED = 128;

  private record Job(Function<List<Object>, List<Object>> step, Object input) {}

  /** One batch-shaped function, with a single-item face. */
  final class Operation<I, O> {
    private final Function<List<Object>, List<Object>> step;

    @SuppressWarnings("unchecked") // Jobs with this step are made only by submit, below.
    private Operation(Function<List<I>, List<O>> work) {
      this.step = inputs -> (List<Object>) work.apply((List<I>) inputs);
    }

    @SuppressWarnings("unchecked")
    CompletableFuture<O> submit(I input) {
      return (CompletableFuture<O>) batcher.submit(new Job(step, input));
    }
  }

  private final Voter voter;
  private final RandomGenerator choices;
  private final Semaphore entrance;
  private final Batcher<Job, Object> batcher;
  private final Operation<Credential, MemberKey> derive;
  final Operation<In<byte[]>, Step<byte[]>> open;
  final Operation<In<byte[]>, Step<List<byte[]>>> requestMasks;
  final Operation<In<Map<Integer, byte[]>>, Step<List<Blame>>> takeMasks;
  final Operation<In<byte[]>, Step<List<Integer>>> takeStandby;
  final Operation<In<boolean[]>, Step<byte[]>> commit;
  final Operation<In<byte[]>, Step<byte[]>> respond;
  final Operation<In<byte[]>, Step<byte[]>> finish;

  Curve(Manifest manifest, int threads, RandomGenerator choices) {
    this.choices = choices;
    voter = new Voter(manifest);
    entrance = new Semaphore(ADMITTED, true);
    // The entrance bounds the queue: a voter has at most one step in it per sealer.
    batcher =
        new Batcher<Job, Object>(
                "voter", threads, MAX_BATCH, Integer.MAX_VALUE, GATHER, Curve::work)
            .elastic();
    derive = new Operation<>(codes -> MemberKey.derive(manifest, codes));
    open = new Operation<>(voter::open);
    requestMasks = new Operation<>(voter::requestMasks);
    takeMasks = new Operation<>(voter::takeMasks);
    takeStandby = new Operation<>(voter::takeStandby);
    commit = new Operation<>(voter::commit);
    respond = new Operation<>(voter::respond);
    finish = new Operation<>(voter::finish);
  }

  /** Waits for her turn, first come first served, and derives her key. */
  MemberKey admit(Credential credential) throws InterruptedException {
    entrance.acquire();
    try {
      return Futures.await(derive.submit(credential));
    } finally {
      entrance.release();
    }
  }

  VoterSession begin(MemberKey key, int sealer) {
    return voter.begin(key, sealer, choices);
  }

  @Override
  public void close() {
    batcher.close();
  }

  private static List<Object> work(List<Job> jobs) {
    var places = new IdentityHashMap<Function<List<Object>, List<Object>>, List<Integer>>();
    for (int i = 0; i < jobs.size(); i++) {
      places.computeIfAbsent(jobs.get(i).step(), _ -> new ArrayList<>()).add(i);
    }
    Object[] outputs = new Object[jobs.size()];
    places.forEach(
        (step, at) -> {
          List<Object> results = step.apply(at.stream().map(i -> jobs.get(i).input()).toList());
          for (int i = 0; i < at.size(); i++) {
            outputs[at.get(i)] = results.get(i);
          }
        });
    return Arrays.asList(outputs);
  }
}
