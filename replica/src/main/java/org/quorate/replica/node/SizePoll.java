package org.quorate.replica.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.Overloaded;

/**
 * Finds a size of this replica's log that covers every receipt given before the poll began.
 *
 * <p>A receipt's head was signed by a quorum, each after committing it. Any other quorum holds an
 * honest one of them. So a log that is as long as a quorum's fresh answers holds that entry. A liar
 * who answers too much is merely not counted.
 */
final class SizePoll {
  /** How often it looks whether this replica has caught up with the answers. */
  private static final long LOOK_MS = 4;

  private static final long TIMEOUT_MS = 2000;

  private final int quorum;
  private final int asked;
  private final LongSupplier ownSize;
  private final long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
  private final List<Long> sizes = new ArrayList<>();
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private int failures;

  private SizePoll(int quorum, int asked, LongSupplier ownSize) {
    this.quorum = quorum;
    this.asked = asked;
    this.ownSize = ownSize;
  }

  /** Takes one answer to come for each replica, this one included. Fails with Overloaded. */
  static CompletableFuture<Long> run(
      List<CompletableFuture<Long>> answers, int quorum, LongSupplier ownSize) {
    SizePoll poll = new SizePoll(quorum, answers.size(), ownSize);
    answers.forEach(answer -> Futures.then(answer, (size, _) -> poll.answered(size)));
    poll.look();
    return poll.result;
  }

  private void answered(@Nullable Long size) {
    synchronized (this) {
      if (size == null) {
        failures++;
      } else {
        sizes.add(size);
        Collections.sort(sizes);
      }
    }
    decide();
  }

  private void look() {
    decide();
    if (!result.isDone()) {
      CompletableFuture.delayedExecutor(LOOK_MS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(this::look);
    }
  }

  private void decide() {
    long needed;
    boolean hopeless;
    synchronized (this) {
      needed = sizes.size() < quorum ? Long.MAX_VALUE : sizes.get(quorum - 1);
      hopeless = asked - failures < quorum;
    }
    if (needed < Long.MAX_VALUE && needed <= ownSize.getAsLong()) {
      result.complete(needed);
    } else if (hopeless || System.nanoTime() - deadline > 0) {
      result.completeExceptionally(new Overloaded("no quorum confirms that it is up to date; it"));
    }
  }
}
