package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a connection has been full, all that waited on it is sent, with no later traffic's help. */
class CongestionTest {
  private static final Duration PATIENT = Duration.ofSeconds(30);
  private static final int CALLS = 5000;

  private final TlsIdentity identity = TlsIdentity.generate();
  // With one thread each and no key of their own, `after` runs on the connection's loop.
  private final Network server = HttpNetwork.client(1);
  private final Network client = HttpNetwork.client(1);
  private final List<CompletableFuture<Response>> held = new ArrayList<>();

  @AfterEach
  void close() {
    client.close();
    server.close();
  }

  private Endpoint serve(Handler handler) {
    int port = server.listen(ListenOptions.open("127.0.0.1:0", identity, 1 << 20), handler).port();
    return new Endpoint("127.0.0.1:" + port, identity.pin());
  }

  private List<CompletableFuture<Response>> send(Endpoint to, Request request) {
    return IntStream.range(0, CALLS)
        .mapToObj(_ -> client.send(to, request.allowingAnswerOf(Request.LONGEST_ANSWER), PATIENT))
        .toList();
  }

  /** Returns when the server holds every request unanswered. */
  private List<CompletableFuture<Response>> sendAndHold() throws InterruptedException {
    CountDownLatch arrived = new CountDownLatch(CALLS);
    Endpoint to =
        serve(
            _ -> {
              CompletableFuture<Response> answer = new CompletableFuture<>();
              held.add(answer);
              arrived.countDown();
              return answer;
            });
    var calls = send(to, Request.get("/"));
    arrived.await();
    return calls;
  }

  private void answer(int from, int to, IntFunction<Response> response) {
    CompletableFuture<Void> written = new CompletableFuture<>();
    server.after(
        Duration.ZERO,
        () -> {
          IntStream.range(from, to).forEach(i -> held.get(i).complete(response.apply(i)));
          written.complete(null);
        });
    written.join();
  }

  private static long bytes(List<CompletableFuture<Response>> calls) {
    return calls.stream().mapToLong(call -> call.join().body().length).sum();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 700, 1500})
  void answersGivenAllAtOnceAllArrive(int length) throws InterruptedException {
    var calls = sendAndHold();
    answer(0, CALLS, _ -> Response.ok(new byte[length]));
    assertEquals((long) CALLS * length, bytes(calls));
  }

  @Test
  void answersGivenWhileTheClientIsPausedArriveWhenItResumes() throws InterruptedException {
    var calls = sendAndHold();
    CompletableFuture<Void> paused = new CompletableFuture<>();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    client.after(
        Duration.ZERO,
        () -> {
          paused.complete(null);
          resumed.join();
        });
    paused.join();
    // More than the sockets buffer, and too little for the client to send a window update.
    int large = 2;
    int length = Tls.WINDOW_BYTES / 2 - (100 << 10);
    answer(0, large, _ -> Response.ok(new byte[length]));
    for (int i = large; i < CALLS; i++) {
      answer(i, i + 1, at -> Response.ok(new byte[1]).withHeader("x-number", "answer " + at));
    }
    resumed.complete(null);
    assertEquals((long) large * length + CALLS - large, bytes(calls));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 700, 1500})
  void requestsSentAllAtOnceAllArrive(int length) {
    Endpoint to = serve(request -> Response.ok(request.body()).now());
    client.send(to, Request.get("/"), PATIENT).join();
    CompletableFuture<List<CompletableFuture<Response>>> calls = new CompletableFuture<>();
    client.after(
        Duration.ZERO, () -> calls.complete(send(to, Request.post("/", new byte[length]))));
    assertEquals((long) CALLS * length, bytes(calls.join()));
  }
}
