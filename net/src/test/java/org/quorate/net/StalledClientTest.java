package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients that stop reading or sending can make a server hold only so much. */
@Timeout(120)
class StalledClientTest {
  private static final Duration PATIENT = Duration.ofSeconds(60);

  // In bytes, as docs/spec/transport.md promises. Taken from the code, they would pass at any
  // value.
  private static final long MOST_HELD = 192 << 20;
  private static final long MOST_BUFFERED = 64 << 20;
  private static final int FILE_COUNTS = 256 << 10;
  private static final int REQUEST_COUNTS = 4 << 10;

  private final TlsIdentity identity = TlsIdentity.generate();
  // With one thread each and no key of their own, `after` runs on the connections' loop.
  private final Network server = HttpNetwork.client(1);
  private final HttpNetwork stalled = HttpNetwork.client(1);
  private final Network honest = HttpNetwork.client(1);

  @AfterEach
  void close() {
    List.of(honest, stalled, server).forEach(Network::close);
  }

  private Endpoint serve(Handler handler) {
    Routes routes =
        new Routes()
            .get("/", handler)
            .get("/who", request -> Response.text(200, "" + request.caller().connection()).now());
    int port = server.listen(ListenOptions.open("127.0.0.1:0", identity, 1 << 20), routes).port();
    return new Endpoint("127.0.0.1:" + port, identity.pin());
  }

  private String honestConnection(Endpoint to) {
    return honest.send(to, Request.get("/who"), PATIENT).join().text();
  }

  /** Asks on several connections and stops reading. Returns how many answers still arrive. */
  private long answersLeft(int connections, int each, Response answer) throws InterruptedException {
    CountDownLatch arrived = new CountDownLatch(connections * each);
    CompletableFuture<Response> held = new CompletableFuture<>();
    Endpoint to =
        serve(
            _ -> {
              arrived.countDown();
              return held;
            });
    String before = honestConnection(to);
    var calls =
        IntStream.range(0, connections)
            .mapToObj(_ -> stalled.withOwnConnections())
            .flatMap(own -> IntStream.range(0, each).mapToObj(_ -> ask(own, to)))
            .toList();
    arrived.await();

    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    stalled.after(
        Duration.ZERO,
        () -> {
          server.after(Duration.ZERO, () -> answered.complete(held.complete(answer)));
          answered.join();
        });
    long left = calls.stream().filter(CompletableFuture::join).count();
    assertEquals(before, honestConnection(to));
    return left;
  }

  private static CompletableFuture<Boolean> ask(Network network, Endpoint to) {
    return network
        .send(to, Request.get("/").allowingAnswerOf(1 << 20), PATIENT)
        .handle((response, _) -> response != null && response.status() == 200);
  }

  @Test
  void smallAnswersThatAreNotTakenAreBounded() throws InterruptedException {
    int length = 16 << 10;
    long left = answersLeft(8, 3000, Response.ok(new byte[length]));
    assertTrue(left > 0 && left * length <= MOST_HELD, left + " answers");
  }

  @Test
  void downloadsThatAreNotTakenAreBounded(@TempDir Path folder) throws Exception {
    Path file = Files.write(folder.resolve("roll"), new byte[FILE_COUNTS]);
    long left = answersLeft(8, 200, Response.ofFile(file));
    assertTrue(left > 0 && left * FILE_COUNTS <= MOST_HELD, left + " files");
  }

  @Test
  void largeAnswersThatWaitForABusyEventLoopAreBounded() throws InterruptedException {
    int count = 200;
    int length = 1 << 20;
    BlockingQueue<CompletableFuture<Response>> held = new LinkedBlockingQueue<>();
    Endpoint to = serveInto(held);
    var calls = Stream.generate(() -> ask(honest, to)).limit(count).toList();
    List<CompletableFuture<Response>> answers = take(held, count);
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    List<WeakReference<byte[]>> bodies = new ArrayList<>();
    try {
      pause(server, resumed);
      while (!answers.isEmpty()) {
        byte[] body = new byte[length];
        bodies.add(new WeakReference<>(body));
        answers.removeLast().complete(Response.ok(body));
      }
      System.gc();
      long kept = bodies.stream().filter(body -> body.get() != null).count();
      // The last one in may pass the bound, and this thread may still hold another.
      assertTrue((kept - 2) * length <= MOST_BUFFERED, kept + " kept");
    } finally {
      resumed.complete(null);
    }
    assertTrue(calls.stream().filter(CompletableFuture::join).count() > 0);
  }

  @Test
  void aStalledReaderDoesNotKeepLargeAnswersFromOthers() throws InterruptedException {
    int count = 100;
    Response bundle = Response.ok(new byte[1 << 20]);
    BlockingQueue<CompletableFuture<Response>> held = new LinkedBlockingQueue<>();
    Endpoint to = serveInto(held);
    var calls = Stream.generate(() -> ask(stalled, to)).limit(count).toList();
    List<CompletableFuture<Response>> unread = take(held, count);
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    try {
      pause(stalled, resumed);
      for (CompletableFuture<Response> answer : unread) {
        answer.complete(bundle);
        CompletableFuture<Boolean> served = ask(honest, to);
        held.take().complete(bundle);
        assertTrue(served.join());
      }
    } finally {
      resumed.complete(null);
    }
    assertTrue(calls.stream().anyMatch(call -> !call.join()), "the stalled one met its bound");
  }

  /** A server that leaves each answer to the test. */
  private Endpoint serveInto(BlockingQueue<CompletableFuture<Response>> held) {
    return serve(
        _ -> {
          CompletableFuture<Response> answer = new CompletableFuture<>();
          held.add(answer);
          return answer;
        });
  }

  private static <T> List<T> take(BlockingQueue<T> queue, int count) throws InterruptedException {
    List<T> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(queue.take());
    }
    return taken;
  }

  /** Returns once the network's loop has done its earlier work and has stopped. */
  private static void pause(Network network, CompletableFuture<?> resumed) {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    network.after(
        Duration.ZERO,
        () -> {
          paused.complete(null);
          resumed.join();
        });
    paused.join();
  }

  @Test
  void thousandsOfSmallFilesFit(@TempDir Path folder) throws Exception {
    Path file = Files.write(folder.resolve("manifest"), new byte[3300]);
    assertEquals(2000, answersLeft(1, 2000, Response.ofFile(file)));
  }

  @Test
  void whatHasBeenTakenNoLongerCounts(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("roll"), new byte[FILE_COUNTS]);
    Endpoint to = serve(_ -> Response.ofFile(file).now());
    String before = honestConnection(to);
    for (int i = 0; i < 2 * MOST_HELD / FILE_COUNTS; i++) {
      assertTrue(ask(honest, to).join());
    }
    assertEquals(before, honestConnection(to));
  }

  @Test
  void requestsThatNeverEndAreBounded() throws Exception {
    Endpoint to = serve(_ -> Response.text(200, "").now());
    String before = honestConnection(to);
    CompletableFuture<Boolean> cut = new CompletableFuture<>();
    int each = 4096;
    for (long held = 0; held <= MOST_HELD; held += (long) each * REQUEST_COUNTS) {
      RawHttp2 connection = new RawHttp2(to);
      Thread.startVirtualThread(() -> cut.complete(connection.leaveUnfinished(each)));
    }
    // Any other close says GOAWAY first.
    assertFalse(cut.orTimeout(PATIENT.toSeconds(), TimeUnit.SECONDS).join());
    assertEquals(before, honestConnection(to));
  }

  /** The CPU time of the network's loop, once it has done its earlier work. */
  private static long cpuOf(Network network) {
    CompletableFuture<Long> nanos = new CompletableFuture<>();
    network.after(
        Duration.ZERO,
        () -> nanos.complete(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()));
    return nanos.join();
  }

  @Test
  void aFullConnectionThatFailsEndsEveryStreamAtLittleCost() {
    Endpoint to = serve(_ -> Response.text(200, "").now());
    ClientScope own = stalled.withOwnConnections();
    // By its answer, the server's flow-control window has come too.
    assertTrue(ask(own, to).join());
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    pause(server, resumed);
    try {
      long start = cpuOf(stalled);
      // More than the sockets buffer.
      Request large = Request.post("/", new byte[4000]);
      var calls = Stream.generate(() -> own.send(to, large, PATIENT)).limit(8000).toList();
      long sent = cpuOf(stalled);
      assertTrue(calls.stream().noneMatch(CompletableFuture::isDone));
      own.close();
      CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
          .exceptionally(_ -> null)
          .join();
      assertTrue(calls.stream().allMatch(CompletableFuture::isCompletedExceptionally));
      // Each failed write told to each stream would be 64 million calls, where sending took 8,000.
      long ending = cpuOf(stalled) - sent;
      assertTrue(
          ending < 10 * (sent - start), ending + " ns to end, " + (sent - start) + " to send");
    } finally {
      resumed.complete(null);
    }
  }
}
