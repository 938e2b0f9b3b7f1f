package org.quorate.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;

class RecentAnswersTest {
  private static final Endpoint NODE = new Endpoint("node.example:1", Pin.of(new byte[32]));

  private final List<CompletableFuture<Response>> sent = new ArrayList<>();
  private final List<Runnable> timers = new ArrayList<>();
  private long now;

  private final RecentAnswers recent =
      new RecentAnswers(
          new ForwardingNetwork(new ScriptedNetwork()) {
            @Override
            public CompletableFuture<Response> send(Endpoint to, Request request, Duration limit) {
              sent.add(new CompletableFuture<>());
              return sent.getLast();
            }

            @Override
            public Cancel after(Duration delay, Runnable task) {
              timers.add(task);
              return () -> {};
            }
          },
          () -> now);

  private CompletableFuture<Response> askAt(long millis) {
    now = millis;
    return recent.send(NODE, Request.get("/status"), Duration.ofSeconds(8));
  }

  private static void assertSilent(CompletableFuture<Response> answer) {
    assertTrue(OverloadRetry.wasIgnored(answer.exceptionNow()));
  }

  @Test
  void aNodeThatFallsSilentHoldsNobodyUpAndIsAskedOnlyOnce() {
    var first = askAt(0);
    sent.getLast().complete(Response.text(200, "one"));
    assertEquals("one", first.resultNow().text());
    assertEquals("one", askAt(1000).resultNow().text());
    assertEquals("one", askAt(3000).resultNow().text());
    assertSilent(askAt(4000));
    assertEquals(2, sent.size());

    sent.getLast().complete(Response.text(200, "two"));
    assertEquals("two", askAt(5000).resultNow().text());
  }

  @Test
  void aFirstRequestWaitsOnlyBrieflyAndALateAnswerStillCounts() {
    var first = askAt(0);
    timers.getFirst().run();
    assertSilent(first);
    sent.getLast().complete(Response.text(200, "late"));
    assertEquals("late", askAt(6000).resultNow().text());
  }

  @Test
  void anOldAnswerIsNotPassedOffAsRecent() {
    var _ = askAt(0);
    sent.getLast().complete(Response.text(200, "old"));
    assertFalse(askAt(60_000).isDone());
  }
}
