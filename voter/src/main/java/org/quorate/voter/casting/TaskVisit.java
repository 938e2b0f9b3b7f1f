package org.quorate.voter.casting;

import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.voter.member.Verdict;
import org.quorate.voter.visit.SealTask;

/** A visit under the new front door. */
final class TaskVisit implements Visit {
  private final VotingClient client;
  private final int member;
  private final BallotLayout layout;
  private final TaskRunner<SealTask> runner;
  private final CompletableFuture<Prepared> prepared;

  TaskVisit(VotingClient client, int member, BallotLayout layout, TaskRunner<SealTask> runner) {
    this.client = client;
    this.member = member;
    this.layout = layout;
    this.runner = runner;
    prepared = VotingClient.linked(runner.result, runner.result.thenApply(Optional::get));
  }

  @Override
  public CompletableFuture<Instant> greeted() {
    return runner.greeted;
  }

  @Override
  public long deadline() {
    return runner.deadline();
  }

  @Override
  public void lookUp() {
    runner.tell(SealTask::lookUp);
  }

  @Override
  public void nearEnd() {
    runner.tell(SealTask::nearEnd);
  }

  @Override
  public CompletableFuture<?> review(boolean[] answers) {
    boolean[] shown = layout.check(answers.clone());
    runner.tell(task -> task.review(shown));
    return runner.sealed;
  }

  @Override
  public void check(boolean[] answers, Consumer<HeldSession> listener) {
    boolean[] shown = layout.check(answers.clone());
    runner.tell(
        task -> {
          runner.onMark(listener);
          task.check(shown);
        });
  }

  @Override
  public CompletableFuture<Verdict> cast(boolean[] answers) {
    return VotingClient.thenCompose(seal(answers), made -> client.post(member, made));
  }

  @Override
  public CompletableFuture<Prepared> seal(boolean[] answers) {
    boolean[] chosen = layout.check(answers.clone());
    runner.hurry();
    runner.tell(task -> task.cast(chosen));
    return prepared;
  }

  @Override
  public CompletableFuture<Prepared> prepared() {
    return prepared;
  }
}
