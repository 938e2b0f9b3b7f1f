package org.quorate.replica.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.net.Response;

@Timeout(60)
class CredentialsPollTest {
  @Test
  void strangersShareOneAnswerForEachPollAndThePeersThreadMakesNone() {
    CompletableFuture<Void> peersAnswer = new CompletableFuture<>();
    AtomicInteger polls = new AtomicInteger();
    Queue<Thread> makers = new ConcurrentLinkedQueue<>();
    try (CurrentAnswers answers =
        new CurrentAnswers(
            TestBoard.PATIENCE,
            () -> {
              polls.incrementAndGet();
              return peersAnswer;
            },
            () -> {
              makers.add(Thread.currentThread());
              return Response.ok(new byte[1]);
            })) {
      List<CompletableFuture<Response>> asked =
          Stream.generate(answers::large).limit(16_000).toList();
      CompletableFuture<?> all =
          CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new));
      peersAnswer.complete(null);
      // A thread that joins may run others' callbacks.
      TestBoard.eventually("every answer", all::isDone);
      asked.forEach(answer -> assertEquals(200, answer.resultNow().status()));
      assertTrue(makers.size() <= polls.get(), makers.size() + " for " + polls + " polls");
      assertFalse(makers.contains(Thread.currentThread()));
    }
  }

  @Test
  void aWorkerThatDoesNotCatchUpRefusesInItsOwnTime() throws Exception {
    Response never = Response.text(404, "");
    try (CurrentAnswers answers =
        new CurrentAnswers(Duration.ofMillis(50), CompletableFuture::new, () -> never)) {
      assertEquals(503, answers.small(never::now).get(30, SECONDS).status());
      assertEquals(503, answers.large().get(30, SECONDS).status());
    }
  }
}
