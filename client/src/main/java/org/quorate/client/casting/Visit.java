package org.quorate.client.casting;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.quorate.client.member.CheckingMaker;
import org.quorate.client.member.Verdict;
import org.quorate.protocol.definition.BallotLayout;

/** One member's time at the ballot, in the phases of the voting page. No method blocks. */
public final class Visit {
  private final VotingClient client;
  private final int member;
  private final BallotLayout layout;
  private final ErrandRunner<CheckingMaker> runner;
  private final CompletableFuture<Prepared> prepared;

  Visit(VotingClient client, int member, BallotLayout layout, ErrandRunner<CheckingMaker> runner) {
    this.client = client;
    this.member = member;
    this.layout = layout;
    this.runner = runner;
    prepared = VotingClient.linked(runner.result, runner.result.thenApply(made -> made.get()));
  }

  /** Completes when a sealer has first answered her, with the time by its clock. */
  public CompletableFuture<Instant> greeted() {
    return runner.greeted;
  }

  /** The latest deadline that she has proof of, in Unix milliseconds. */
  public long deadline() {
    return runner.deadline();
  }

  /**
   * Sends the hellos by which an open page learns of the close, so that a drill's servers bear that
   * load too. She herself learns of it at her review.
   */
  public void watchHours() {
    runner.watchHours();
  }

  /**
   * She is shown these answers, so the client has a ballot sealed, and keeps it in memory. She may
   * still change them. The future completes at the first seal.
   */
  public CompletableFuture<?> review(boolean[] answers) {
    boolean[] shown = layout.check(answers.clone());
    runner.tell(maker -> maker.review(shown));
    return runner.sealed;
  }

  /** She checks her device. The listener gets each new session at its mark, and must not block. */
  public void check(boolean[] answers, Consumer<HeldSession> listener) {
    boolean[] shown = layout.check(answers.clone());
    runner.tell(
        maker ->
            maker.check(shown, (sealer, session) -> listener.accept(runner.held(sealer, session))));
  }

  /** She presses Cast. The ballot is finished and posted, without being saved. */
  public CompletableFuture<Verdict> cast(boolean[] answers) {
    return VotingClient.thenCompose(seal(answers), made -> client.post(member, made));
  }

  /** She presses Cast. The ballot is finished, for the caller to save and then post. */
  public CompletableFuture<Prepared> seal(boolean[] answers) {
    boolean[] chosen = layout.check(answers.clone());
    runner.hurry();
    runner.tell(maker -> maker.cast(chosen));
    return prepared;
  }

  /** What {@link #seal} gives. It completes sooner if the log shows that she needs no ballot. */
  public CompletableFuture<Prepared> prepared() {
    return prepared;
  }

  /** She walks away before her ballot is finished. */
  public void leave() {
    prepared.cancel(false);
  }
}
