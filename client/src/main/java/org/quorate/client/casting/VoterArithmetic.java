package org.quorate.client.casting;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.quorate.base.Batcher;
import org.quorate.base.Futures;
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

/**
 * The voters' curve arithmetic, batched across all who are at the same step.
 *
 * <p>When this process is short of CPU, new voters wait at {@link #admit} and those already in a
 * session go first, so that sessions do not grow stale in the queue.
 */
final class VoterArithmetic implements AutoCloseable {

  /** Steps of any kind per batch: enough to fill vector lanes, and a few milliseconds of work. */
  private static final int MAX_BATCH = 96;

  /** The least time between batches under load. A voter pays it at each step. */
  private static final Duration GATHER = Duration.ofMillis(1);

  /** Voters let in per pass through the queue. Enough for 10,000 a second at 12 ms a pass. */
  private static final int ADMITTED = 128;

  private record Job<I, O>(Operation<I, O> operation, I input, CompletableFuture<O> output) {}

  /** One batch-shaped function, with a single-item face. */
  private final class Operation<I, O> {
    private final Function<List<I>, List<O>> work;

    private Operation(Function<List<I>, List<O>> work) {
      this.work = work;
      operations.add(this);
    }

    O run(I input) throws InterruptedException {
      Job<I, O> job = new Job<>(this, input, new CompletableFuture<>());
      Futures.then(
          batcher.submit(job),
          (_, failure) -> {
            if (failure != null) {
              job.output.completeExceptionally(failure);
            }
          });
      return Futures.await(job.output);
    }

    /** Does this operation's jobs in a batch, and lets their voters go on at once. */
    @SuppressWarnings("unchecked") // A job with this operation has its types.
    void runOwn(List<Job<?, ?>> batch) {
      List<Job<I, O>> own = new ArrayList<>();
      for (Job<?, ?> job : batch) {
        if (job.operation.equals(this)) {
          own.add((Job<I, O>) job);
        }
      }
      if (!own.isEmpty()) {
        List<O> outputs = work.apply(own.stream().map(Job::input).toList());
        for (int i = 0; i < own.size(); i++) {
          own.get(i).output.complete(outputs.get(i));
        }
      }
    }
  }

  /** A step of {@link Voter}, for one session. */
  final class SessionStep<I, O> {
    private final Operation<In<I>, Step<O>> operation;

    private SessionStep(Function<List<In<I>>, List<Step<O>>> work) {
      operation = new Operation<>(work);
    }

    Step<O> run(VoterSession session, I input) throws InterruptedException {
      return operation.run(new In<>(session, input));
    }
  }

  private final Voter voter;
  private final RandomGenerator choices;
  private final Semaphore entrance;
  private final List<Operation<?, ?>> operations = new ArrayList<>();
  private final Batcher<Job<?, ?>, Boolean> batcher;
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

  VoterArithmetic(Manifest manifest, int threads, RandomGenerator choices) {
    this.choices = choices;
    voter = new Voter(manifest);
    entrance = new Semaphore(ADMITTED, true);
    // A batch runs them in this order, so that no cheap step waits for a dear one.
    derive = new Operation<>(codes -> MemberKey.derive(manifest, codes));
    open = new SessionStep<>(voter::open);
    takeOpen = new SessionStep<>(voter::takeOpen);
    requestMasks = new SessionStep<>(voter::requestMasks);
    respond = new SessionStep<>(voter::respond);
    drawKeys = new Operation<>(wanted -> UnwrapKey.draw(wanted.size(), Entropy.secure()));
    takeStandby = new SessionStep<>(voter::takeStandby);
    takeMasks = new SessionStep<>(voter::takeMasks);
    finish = new SessionStep<>(voter::finish);
    commit = new SessionStep<>(voter::commit);
    unwrap = new SessionStep<>(voter::unwrap);
    // The entrance bounds the queue: a voter has at most one step in it per sealer.
    batcher =
        new Batcher<Job<?, ?>, Boolean>(
                "voter", threads, MAX_BATCH, Integer.MAX_VALUE, GATHER, this::work)
            .elastic();
  }

  /** Waits for her turn, first come first served, and derives her key. */
  MemberKey admit(Credential credential) throws InterruptedException {
    entrance.acquire();
    try {
      return derive.run(credential);
    } finally {
      entrance.release();
    }
  }

  UnwrapKey drawKey() throws InterruptedException {
    return drawKeys.run(true);
  }

  VoterSession begin(MemberKey key, int sealer) {
    return voter.begin(key, sealer, choices);
  }

  @Override
  public void close() {
    batcher.close();
  }

  private List<Boolean> work(List<Job<?, ?>> jobs) {
    operations.forEach(operation -> operation.runOwn(jobs));
    return Collections.nCopies(jobs.size(), true);
  }
}
