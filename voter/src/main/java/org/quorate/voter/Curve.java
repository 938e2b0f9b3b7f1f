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
import org.quorate.group.Entropy;
import org.quorate.protocol.Blame;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MaskOrder;
import org.quorate.protocol.MemberKey;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.Step;
import org.quorate.protocol.UnwrapKey;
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
  private final class Operation<I, O> {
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

  /** A step of {@link Voter}, for one session. */
  final class SessionStep<I, O> {
    private final Operation<In<I>, Step<O>> operation;

    private SessionStep(Function<List<In<I>>, List<Step<O>>> work) {
      operation = new Operation<>(work);
    }

    Step<O> run(VoterSession session, I input) throws InterruptedException {
      return Futures.await(operation.submit(new In<>(session, input)));
    }
  }

  private final Voter voter;
  private final RandomGenerator choices;
  private final Semaphore entrance;
  private final Batcher<Job, Object> batcher;
  private final Operation<Credential, MemberKey> derive;
  private final Operation<Boolean, UnwrapKey> drawKeys;
  final SessionStep<OpenRequest, byte[]> open;
  final SessionStep<byte[], byte[]> takeOpen;
  final SessionStep<Map<Integer, MaskOrder>, Map<Integer, byte[]>> requestMasks;
  final SessionStep<Voter.Wrapped, Map<Integer, byte[]>> unwrap;
  final SessionStep<Map<Integer, byte[]>, List<Blame>> takeMasks;
  final SessionStep<byte[], List<Integer>> takeStandby;
  final SessionStep<boolean[], byte[]> commit;
  final SessionStep<byte[], byte[]> respond;
  final SessionStep<byte[], byte[]> finish;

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
    open = new SessionStep<>(voter::open);
    drawKeys = new Operation<>(wanted -> UnwrapKey.draw(wanted.size(), Entropy.secure()));
    takeOpen = new SessionStep<>(voter::takeOpen);
    unwrap = new SessionStep<>(voter::unwrap);
    requestMasks = new SessionStep<>(voter::requestMasks);
    takeMasks = new SessionStep<>(voter::takeMasks);
    takeStandby = new SessionStep<>(voter::takeStandby);
    commit = new SessionStep<>(voter::commit);
    respond = new SessionStep<>(voter::respond);
    finish = new SessionStep<>(voter::finish);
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

  UnwrapKey drawKey() throws InterruptedException {
    return Futures.await(drawKeys.submit(true));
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
