package org.quorate.voter.casting;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.quorate.voter.member.Verdict;

/** One member's time at the ballot, in the phases of the voting page. No method blocks. */
public sealed interface Visit permits ErrandVisit, TaskVisit {
  /** Completes when a sealer has first given her a ticket, with the time by its clock. */
  CompletableFuture<Instant> greeted();

  /** The latest deadline that she has proof of, in Unix milliseconds. */
  long deadline();

  /**
   * Under the old door, sends the hellos by which an open page learns of the close, so that a
   * drill's servers bear that load too. She herself learns of it at her review.
   */
  default void watchHours() {}

  /** She wants to know at once whether her code has voted, however busy the servers are. */
  default void lookUp() {}

  /** Two questions are left. Under the new door, this is when she connects. */
  default void nearEnd() {}

  /**
   * She is shown these answers, so the client has a ballot sealed, and keeps it in memory. She may
   * still change them. The future completes at the first seal.
   */
  CompletableFuture<?> review(boolean[] answers);

  /** She checks her device. The listener gets each new session at its mark, and must not block. */
  void check(boolean[] answers, Consumer<HeldSession> listener);

  /** She presses Cast. The ballot is finished and posted, without being saved. */
  CompletableFuture<Verdict> cast(boolean[] answers);

  /** She presses Cast. The ballot is finished, for the caller to save and then post. */
  CompletableFuture<Prepared> seal(boolean[] answers);

  /** What {@link #seal} gives. It completes sooner if the log shows that she needs no ballot. */
  CompletableFuture<Prepared> prepared();

  /** She walks away before her ballot is finished. */
  default void leave() {
    prepared().cancel(false);
  }
}
