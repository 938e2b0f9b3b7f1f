package org.quorate.voter.casting;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Batcher;
import org.quorate.base.Futures;
import org.quorate.group.Entropy;
import org.quorate.group.Schnorr;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.Voter.In;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.voter.visit.Answer;

/** The voters' curve arithmetic, batched across all who are at the same step. */
final class VoterArithmetic implements AutoCloseable {
  /** Steps of any kind per batch: enough to fill vector lanes, and a few milliseconds of work. */
  private static final int MAX_BATCH = 96;

  /** The least time between batches under load. A voter pays it at each step. */
  private static final Duration GATHER = Duration.ofMillis(1);

  /** The same for voters who have not pressed Cast, whose work can wait for fuller batches. */
  private static final Duration GATHER_AHEAD = Duration.ofMillis(40);

  private record Job<I, O>(Operation<I, O> operation, I input, CompletableFuture<O> output) {}

  /** One batch-shaped function, with a single-item face. */
  final class Operation<I, O> {
    private final Function<List<I>, List<O>> work;

    private Operation(Function<List<I>, List<O>> work) {
      this.work = work;
      operations.add(this);
    }

    /** {@code ahead} says that she is not waiting for it yet. */
    CompletableFuture<O> run(I input, boolean ahead) {
      if (standIn != null) {
        return CompletableFuture.completedFuture(List.of(input))
            .thenApply(work)
            .thenApply(List::getFirst);
      }
      Job<I, O> job = new Job<>(this, input, new CompletableFuture<>());
      Futures.then(
          (ahead ? forReaders : forWaiters).submit(job),
          (_, failure) -> {
            if (failure != null) {
              job.output.completeExceptionally(failure);
            }
          });
      return job.output;
    }

    /** Does this operation's jobs in a batch, and lets their voters go on at once. */
    @SuppressWarnings("unchecked") // A job with this operation has its types.
    private void runOwn(List<Job<?, ?>> batch) {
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

  /** Null on a real device. */
  final @Nullable StandIn standIn;

  private final Voter voter;
  private final RandomGenerator choices;
  private final List<Operation<?, ?>> operations = new ArrayList<>();
  private final Batcher<Job<?, ?>, Boolean> forWaiters;
  private final Batcher<Job<?, ?>, Boolean> forReaders;

  /** Checks a reply that may hold a proof. */
  final Operation<Supplier<Answer>, Answer> judge;

  final Operation<Schnorr.Claim, Boolean> verify;
  final Operation<Credential, MemberKey> derive;
  final Operation<Boolean, UnwrapKey> drawKey;
  final Operation<In<OpenRequest>, Step<byte[]>> open;
  final Operation<In<byte[]>, Step<byte[]>> takeOpen;

  final Operation<In<Voter.Wrapped>, Step<Map<Integer, byte[]>>> unwrap;
  final Operation<In<Map<Integer, byte[]>>, Step<List<Blame>>> takeMasks;
  final Operation<In<Map<Integer, MaskOrder>>, Step<Map<Integer, byte[]>>> requestMasks;

  final Operation<In<boolean[]>, Step<byte[]>> commit;
  final Operation<In<byte[]>, Step<byte[]>> respond;
  final Operation<In<byte[]>, Step<byte[]>> finish;

  VoterArithmetic(Manifest manifest, int threads, RandomGenerator choices, Voter voter) {
    this(manifest, threads, choices, voter, null);
  }

  /** It has no threads. */
  VoterArithmetic(Manifest manifest, StandIn standIn) {
    this(manifest, 0, Entropy.secure(), standIn.voter(), standIn);
  }

  private VoterArithmetic(
      Manifest manifest,
      int threads,
      RandomGenerator choices,
      Voter voter,
      @Nullable StandIn standIn) {
    this.standIn = standIn;
    this.choices = choices;
    this.voter = voter;
    // A batch runs them in this order, so that no cheap step waits for a dear one.
    derive =
        new Operation<>(
            codes ->
                standIn == null
                    ? MemberKey.derive(manifest, codes)
                    : List.of(standIn.key(codes.getFirst())));
    open = new Operation<>(voter::open);
    takeOpen = new Operation<>(voter::takeOpen);
    respond = new Operation<>(voter::respond);
    drawKey =
        new Operation<>(
            wanted ->
                standIn == null
                    ? UnwrapKey.draw(wanted.size(), Entropy.secure())
                    : List.of(standIn.unwrapKey()));
    judge = new Operation<>(checks -> checks.stream().map(Supplier::get).toList());
    verify =
        new Operation<>(
            claims ->
                standIn == null ? verifyAll(claims) : List.of(standIn.verifies(claims.getFirst())));
    requestMasks = new Operation<>(voter::requestMasks);

    takeMasks = new Operation<>(voter::takeMasks);
    finish = new Operation<>(voter::finish);
    commit = new Operation<>(voter::commit);
    unwrap = new Operation<>(voter::unwrap);
    forWaiters = batcher("voter", threads, GATHER).elastic();
    forReaders = batcher("voter-ahead", threads, GATHER_AHEAD);
  }

  VoterSession begin(MemberKey key, int sealer) {
    return voter.begin(key, sealer, choices);
  }

  Duration lag() {
    return Collections.max(List.of(forWaiters.lag(), forReaders.lag()));
  }

  @Override
  public void close() {
    forWaiters.close();
    forReaders.close();
  }

  private static List<Boolean> verifyAll(List<Schnorr.Claim> claims) {
    boolean[] valid = Schnorr.verifyAll(claims);
    return IntStream.range(0, valid.length).mapToObj(i -> valid[i]).toList();
  }

  /** The voters bound the queue: each has at most two steps in it. */
  private Batcher<Job<?, ?>, Boolean> batcher(String name, int threads, Duration gather) {
    return new Batcher<Job<?, ?>, Boolean>(
        name, threads, MAX_BATCH, Integer.MAX_VALUE, gather, this::work);
  }

  private List<Boolean> work(List<Job<?, ?>> jobs) {
    operations.forEach(operation -> operation.runOwn(jobs));
    return Collections.nCopies(jobs.size(), true);
  }
}
