package org.quorate.voter.casting;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.voter.member.CheckingMaker;
import org.quorate.voter.member.Verdict;

/** A visit under the old front door. */
final class ErrandVisit implements Visit {
  private final VotingClient client;
  private final int member;
  private final BallotLayout layout;
  private final ErrandRunner<CheckingMaker> runner;
  private final CompletableFuture<Prepared> prepared;

  ErrandVisit(
      VotingClient client, int member, BallotLayout layout, ErrandRunner<CheckingMaker> runner) {
    this.client = client;
    this.member = member;
    this.layout = layout;
    this.runner = runner;
    prepared = VotingClient.linked(runner.result, runner.result.thenApply(made -> made.get()));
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
  public void watchHours() {
    runner.watchHours();
  }

  @Override
  public CompletableFuture<?> review(boolean[] answers) {
    boolean[] shown = layout.check(answers.clone());
    runner.tell(maker -> maker.review(shown));
    return runner.sealed;
  }

  @Override
  public void check(boolean[] answers, Consumer<HeldSession> listener) {
    boolean[] shown = layout.check(answers.clone());
    runner.tell(
        maker ->
            maker.check(shown, (sealer, session) -> listener.accept(runner.held(sealer, session))));
  }

  @Override
  public CompletableFuture<Verdict> cast(boolean[] answers) {
    return VotingClient.thenCompose(seal(answers), made -> client.post(member, made));
  }

  @Override
  public CompletableFuture<Prepared> seal(boolean[] answers) {
    boolean[] chosen = layout.check(answers.clone());
    runner.hurry();
    runner.tell(maker -> maker.cast(chosen));
    return prepared;
  }

  @Override
  public CompletableFuture<Prepared> prepared() {
    return prepared;
  }
}
