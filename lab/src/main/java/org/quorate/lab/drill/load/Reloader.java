package org.quorate.lab.drill.load;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.lab.drill.LoadClock;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.visit.Verdict;

/**
 * A member who reloads her page after each 20 s of waiting. That stops whatever the page was doing.
 * The new page posts her saved ballot if she has one, and otherwise she casts again at once.
 */
final class Reloader {
  static final long EVERY_MICROS = 20_000_000;

  private final LoadClock clock;
  private final Runnable reload;
  private final Supplier<CompletableFuture<Prepared>> makeAgain;
  private final Function<Prepared, CompletableFuture<Verdict>> postNew;
  private final Function<byte[], CompletableFuture<Verdict>> post;
  private final CompletableFuture<Verdict> outcome = new CompletableFuture<>();
  private CompletableFuture<?> step = outcome;
  private int page;
  private byte @Nullable [] saved;

  /** Cancelling a future of any of these must stop its work. */
  Reloader(
      LoadClock clock,
      Runnable reload,
      Supplier<CompletableFuture<Prepared>> makeAgain,
      Function<Prepared, CompletableFuture<Verdict>> postNew,
      Function<byte[], CompletableFuture<Verdict>> post) {
    this.clock = clock;
    this.reload = reload;
    this.makeAgain = makeAgain;
    this.postNew = postNew;
    this.post = post;
  }

  /** She has pressed Cast at that time, and her first page is making this ballot. */
  synchronized CompletableFuture<Verdict> cast(long castMicros, CompletableFuture<Prepared> made) {
    await(made, this::finish);
    reloadAt(castMicros + EVERY_MICROS);
    return outcome;
  }

  private void reloadAt(long micros) {
    Futures.then(clock.at(micros), (_, _) -> reloadNow(micros));
  }

  private synchronized void reloadNow(long micros) {
    if (outcome.isDone()) {
      return;
    }
    page++;
    step.cancel(false);
    reload.run();
    if (saved == null) {
      await(makeAgain.get(), this::finish);
    } else {
      await(post.apply(saved), outcome::complete);
    }
    reloadAt(micros + EVERY_MICROS);
  }

  private void finish(Prepared made) {
    switch (made) {
      case Prepared.Refused refused -> outcome.complete(refused.verdict());
      case Prepared.Ballot ballot -> {
        saved = ballot.bytes();
        await(postNew.apply(ballot), outcome::complete);
      }
    }
  }

  /** Goes on with the step's result, unless its page has gone by then. */
  private <T> void await(CompletableFuture<T> next, Consumer<T> then) {
    int ofPage = page;
    step = next;
    var _ =
        next.whenComplete(
            (value, failure) -> {
              synchronized (this) {
                if (page == ofPage && failure == null) {
                  then.accept(value);
                } else if (page == ofPage) {
                  outcome.completeExceptionally(failure);
                }
              }
            });
  }
}
