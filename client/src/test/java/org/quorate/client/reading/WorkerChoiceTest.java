package org.quorate.client.reading;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** Four replicas of two workers, on a clock that the test moves. Receipts usually take 40 ms. */
class WorkerChoiceTest implements Network {
  private static final Response OK = Response.text(200, "");

  private final List<CompletableFuture<Response>> sent = new ArrayList<>();
  private long nowMs;
  private long position;
  private int othersPerReceipt = 1;
  private final WorkerChoice choice =
      new WorkerChoice(
          IntStream.rangeClosed(1, 4).mapToObj(r -> List.of(worker(r, 0), worker(r, 1))).toList(),
          this,
          () -> nowMs * 1_000_000);

  WorkerChoiceTest() {
    for (int i = 0; i < 64; i++) {
      serve(1, 0);
    }
  }

  private static Endpoint worker(int replica, int place) {
    return new Endpoint("r" + replica + ":" + place, Pin.of(new byte[32]));
  }

  private WorkerChoice.Post post(int replica, int place) {
    return choice.post(replica, place, Request.post("/ballots", new byte[0]), this);
  }

  private void serve(int replica, int place) {
    WorkerChoice.Post post = post(replica, place);
    nowMs += 40;
    sent.getLast().complete(OK);
    position += othersPerReceipt;
    post.served(position);
  }

  @Test
  void underLoadPostsGoToAFewWorkersWhoTakeEvenTurns() {
    othersPerReceipt = 100;
    for (int i = 0; i < 64; i++) {
      serve(1, 0);
    }
    post(3, 0).failed();
    post(3, 1).failed();
    Map<Integer, Integer> turns = new TreeMap<>();
    for (int turn = 0; turn < 8; turn++, nowMs += 64) {
      var onDuty = IntStream.range(0, 100).map(_ -> choice.firstChoice(3)).distinct().toArray();
      assertEquals(2, onDuty.length, "2,500 a second need two workers");
      IntStream.of(onDuty).forEach(replica -> turns.merge(replica, 1, Integer::sum));
    }
    assertEquals(Map.of(1, 6, 2, 4, 4, 6), turns);
  }

  @Test
  void aStallOfTheWholeBoardBlamesNobody() {
    WorkerChoice.Post post = post(2, 0);
    nowMs += 5000;
    assertFalse(post.isOvertaken());
    assertEquals(worker(2, 0), choice.worker(2, 0));
  }

  @Test
  void oneSilentWorkerIsFoundInTwoWaitsAndItsSiblingTakesOver() {
    WorkerChoice.Post post = post(2, 1);
    serve(1, 0);
    assertFalse(post.isOvertaken());
    serve(1, 0);
    assertTrue(post.isOvertaken());
    assertEquals(worker(2, 0), choice.worker(2, 1));
    assertEquals(2, choice.firstChoice(2));
    post(2, 0).failed();
    assertTrue(IntStream.range(0, 50).allMatch(_ -> choice.firstChoice(2) != 2));
  }

  @Test
  void aWorkerReturnsAfterAPromptHealthCheckAndThenGainsOnePlaceForEachReceipt() {
    WorkerChoice.Post lost = post(2, 1);
    sent.getLast().completeExceptionally(new IllegalStateException("reset"));
    lost.failed();
    for (int lateMs : new int[] {100, 1}) {
      nowMs += 1000;
      assertEquals(worker(2, 0), choice.worker(2, 1));
      nowMs += lateMs;
      sent.getLast().complete(OK);
    }
    serve(2, 1);
    for (int i = 0; i < 2; i++) {
      assertEquals(worker(2, 1), choice.worker(2, 1));
      post(2, 1);
    }
    assertEquals(worker(2, 0), choice.worker(2, 1));
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    sent.add(new CompletableFuture<>());
    return sent.getLast();
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
