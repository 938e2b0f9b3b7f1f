package org.quorate.voter.casting;

import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.voter.visit.SealTask;
import org.quorate.voter.visit.Verdict;

/** One member's time at the ballot, in the phases of the voting page. No method blocks. */
public final class Visit {
  private final VotingClient client;
  private final int member;
  private final BallotLayout layout;
  private final TaskRunner<SealTask> runner;
  private final CompletableFuture<Prepared> prepared;

  Visit(VotingClient client, int member, BallotLayout layout, TaskRunner<SealTask> runner) {
    this.client = client;
    this.member = member;
    this.layout = layout;
    this.runner = runner;
    prepared = VotingClient.linked(runner.result, runner.result.thenApply(Optional::get));
  }

  /** Completes when a sealer has first given her a ticket, with the time by its clock. */
  public CompletableFuture<Instant> greeted() {
    return runner.greeted;
  }

  /** The latest deadline that she has proof of, in Unix milliseconds. */
  public long deadline() {
    return runner.deadline();
  }

  /** She wants to know at once whether her code has voted, however busy the servers are. */
  public void lookUp() {
    runner.tell(SealTask::lookUp);
  }

  /** Two questions are left, so she connects. */
  public void nearEnd() {
    runner.tell(SealTask::nearEnd);
  }

  /**
   * She is shown these answers, so the client has a ballot sealed, and keeps it in memory. She may
   * still change them. The future completes at the first seal.
   */
  public CompletableFuture<?> review(boolean[] answers) {
    boolean[] shown = layout.check(answers.clone());
    runner.tell(task -> task.review(shown));
    return runner.sealed;
  }

  /** She checks her device. The listener gets each new session at its mark, and must not block. */
  public void check(boolean[] answers, Consumer<HeldSession> listener) {
    boolean[] shown = layout.check(answers.clone());
    runner.tell(
        task -> {
          runner.onMark(listener);
          task.check(shown);
        });
  }

  /** She presses Cast. The ballot is finished and posted, without being saved. */
  public CompletableFuture<Verdict> cast(boolean[] answers) {
    return VotingClient.thenCompose(seal(answers), made -> client.post(member, made));
  }

  /** She presses Cast. The ballot is finished, for the caller to save and then post. */
  public CompletableFuture<Prepared> seal(boolean[] answers) {
    boolean[] chosen = layout.check(answers.clone());
    runner.hurry();
    runner.tell(task -> task.cast(chosen));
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
