package org.quorate.client.casting;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How far a member has come: reading, reviewing some answers, or having pressed Cast. */
final class Intent {
  private final CompletableFuture<Boolean> pressed = new CompletableFuture<>();
  private final CompletableFuture<Boolean> awaited = new CompletableFuture<>();
  private boolean @Nullable [] answers;
  private volatile boolean cast;

  static Intent toCast(boolean[] answers) {
    Intent intent = new Intent();
    intent.cast(answers);
    return intent;
  }

  /** Nothing changes once she has pressed Cast. */
  synchronized void review(boolean[] shown) {
    if (!cast) {
      answers = shown;
      notifyAll();
    }
  }

  void cast(boolean[] chosen) {
    synchronized (this) {
      review(chosen);
      cast = true;
    }
    pressed.complete(true);
  }

  boolean isCast() {
    return cast;
  }

  /** Completes when she presses Cast. */
  CompletableFuture<Boolean> pressed() {
    return pressed;
  }

  /** Completes when the client has first done all that it can without her. */
  CompletableFuture<Boolean> awaited() {
    return awaited;
  }

  /** Her latest answers, once she has any. */
  synchronized boolean[] awaitAnswers() throws InterruptedException {
    while (answers == null) {
      waitForHer();
    }
    return answers;
  }

  synchronized void awaitCast() throws InterruptedException {
    while (!cast) {
      waitForHer();
    }
  }

  /** True when she casts these answers, and false as soon as she has others. */
  synchronized boolean awaitCastOf(boolean[] committed) throws InterruptedException {
    while (!cast && Arrays.equals(answers, committed)) {
      waitForHer();
    }
    return Arrays.equals(answers, committed);
  }

  @SuppressWarnings("WaitNotInLoop") // Every caller loops.
  private void waitForHer() throws InterruptedException {
    awaited.complete(true);
    wait();
  }
}
