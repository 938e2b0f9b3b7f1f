package org.quorate.base;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FuturesTest {
  private static final Duration BRIEF = Duration.ofMillis(20);
  private static final Duration LONG = Duration.ofHours(1);

  private final CompletableFuture<String> came = CompletableFuture.completedFuture("yes");
  private final CompletableFuture<String> failed =
      CompletableFuture.failedFuture(new IOException());
  private final CompletableFuture<String> never = new CompletableFuture<>();

  @Test
  void atTheDeadlineTheRestAreCancelled() throws IOException {
    var answers = List.of(failed, never, came);
    Futures.awaitAll(answers, BRIEF);
    assertTrue(never.isCancelled());
    assertEquals(
        List.of(Optional.empty(), Optional.empty(), Optional.of("yes")),
        answers.stream().map(Futures::answer).toList());
  }

  @Test
  void aLateTaskIsCancelledAndAFailedOneThrowsItsOwnFailure() throws IOException {
    assertEquals("yes", Futures.awaitTask(came, LONG));
    assertEquals(
        failed.exceptionNow(),
        assertThrows(IOException.class, () -> Futures.awaitTask(failed, LONG)));
    assertThrows(IOException.class, () -> Futures.awaitTask(never, BRIEF));
    assertTrue(never.isCancelled());
  }

  @Test
  void aFailureEndsNoOtherAnswerAndTheLastEndsTheWait() {
    var over = Futures.gather(List.of(failed, never), LONG);
    assertFalse(over.isDone());
    never.complete("late");
    assertTrue(over.isDone() && !over.isCompletedExceptionally());
  }

  @Test
  void whoeverHasHeardEnoughCancelsTheRest() throws IOException {
    Futures.awaitAll(List.of(came, never), LONG, came);
    assertTrue(never.isCancelled());
  }

  @Test
  void anInterruptEndsTheWaitAndCancels() {
    Thread.currentThread().interrupt();
    assertThrows(InterruptedIOException.class, () -> Futures.awaitAll(List.of(never), LONG));
    assertTrue(Thread.interrupted());
    assertTrue(never.isCancelled());
  }

  @Test
  void givingUpALaterStageCancelsTheRequest() {
    var length = Futures.linked(never, never.thenApply(String::length));
    assertThrows(IOException.class, () -> Futures.awaitIo(length, BRIEF));
    assertTrue(never.isCancelled());
  }
}
