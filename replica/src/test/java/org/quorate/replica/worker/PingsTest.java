package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.boardclient.posting.Duty;
import org.quorate.net.Response;

class PingsTest {
  private final List<CompletableFuture<Boolean>> asked = new ArrayList<>();
  private long millis;
  private boolean lacksAcks;
  private final Pings pings =
      new Pings(
          () -> new Duty(4, 0, List.of()), this::ask, () -> lacksAcks, () -> millis * 1_000_000);

  private CompletableFuture<Boolean> ask() {
    asked.add(new CompletableFuture<>());
    return asked.getLast();
  }

  @Test
  void aWorkerIsWellOnlyWhileItsSequencerAndItsPeersAnswer() {
    CompletableFuture<Response> first = pings.answer();
    millis = 100;
    assertFalse(first.isDone() || pings.answer().isDone());
    millis = 300;
    assertEquals(503, pings.answer().resultNow().status());
    assertEquals(1, asked.size());

    asked.getFirst().complete(true);
    assertEquals(200, first.resultNow().status());
    CompletableFuture<Response> later = pings.answer();
    asked.get(1).complete(true);
    assertEquals(200, later.resultNow().status());
    assertEquals(200, pings.answer().resultNow().status());
    assertEquals(2, asked.size());

    lacksAcks = true;
    assertEquals(503, pings.answer().resultNow().status());
  }
}
