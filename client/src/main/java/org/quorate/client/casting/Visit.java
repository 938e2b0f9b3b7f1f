package org.quorate.client.casting;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * One member's time at the ballot, in the phases of the voting page. From her arrival the client
 * has been opening a session and gathering her masks. No method blocks.
 */
public final class Visit {
  private final Intent intent;
  private final UnaryOperator<boolean[]> checked;
  private final CompletableFuture<Prepared> prepared;
  private final Function<byte[], CompletableFuture<Verdict>> post;

  Visit(
      Intent intent,
      UnaryOperator<boolean[]> checked,
      CompletableFuture<Prepared> prepared,
      Function<byte[], CompletableFuture<Verdict>> post) {
    this.intent = intent;
    this.checked = checked;
    this.prepared = prepared;
    this.post = post;
  }

  /** She is shown these answers, so the client commits to them. She may still change them. */
  public void review(boolean[] answers) {
    intent.review(checked.apply(answers));
  }

  /** She presses Cast. The ballot is finished and posted, without being saved. */
  public CompletableFuture<Verdict> cast(boolean[] answers) {
    return seal(answers)
        .thenCompose(
            made ->
                switch (made) {
                  case Prepared.Ballot(byte[] ballot) -> post.apply(ballot);
                  case Prepared.Refused(Verdict verdict) ->
                      CompletableFuture.completedFuture(verdict);
                });
  }

  /** She presses Cast. The ballot is finished, for the caller to save and then post. */
  public CompletableFuture<Prepared> seal(boolean[] answers) {
    intent.cast(checked.apply(answers));
    return prepared;
  }

  /** What {@link #seal} gives. It completes sooner if the board shows that she needs no ballot. */
  public CompletableFuture<Prepared> prepared() {
    return prepared;
  }

  /** She walks away before her ballot is finished. */
  public void leave() {
    prepared.cancel(false);
  }
}
