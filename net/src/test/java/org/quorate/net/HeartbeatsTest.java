package org.quorate.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Beats, leaving, and answers that close their connection. */
@Timeout(60)
class HeartbeatsTest {
  private static final Duration PATIENT = Duration.ofSeconds(50);
  private static final Request NOW = Request.get("/now");
  private static final Request CLOSE = Request.get("/close");

  private record Held(Heartbeats hold, CompletableFuture<Response> answer) {
    void awaitLeaving() throws InterruptedException {
      CountDownLatch left = new CountDownLatch(1);
      hold.onLeave(left::countDown);
      left.await();
    }
  }

  private final TlsIdentity identity = TlsIdentity.generate();
  private final TlsIdentity friend = TlsIdentity.generate();
  private final HttpNetwork server = HttpNetwork.node(identity, 1);
  private final HttpNetwork client = HttpNetwork.client(1);
  private final HttpNetwork peer = HttpNetwork.node(friend, 1);
  private final ClientScope member = client.withOwnConnections();
  private final BlockingQueue<Held> held = new LinkedBlockingQueue<>();
  private final BlockingQueue<byte[]> beats = new LinkedBlockingQueue<>();
  private final Heartbeats hold = new Heartbeats(beats::add);
  private final Endpoint to = listen();

  private Endpoint listen() {
    Routes routes =
        new Routes()
            .get("/now", request -> who(request).now())
            .get("/close", request -> who(request).thenClose().now())
            .get("/flood", HeartbeatsTest::flood)
            .get("/", this::hold)
            .post("/", this::hold);
    var options =
        ListenOptions.open("127.0.0.1:0", identity, 1000).withKnownPeers(Set.of(friend.pin()));
    return new Endpoint("127.0.0.1:" + server.listen(options, routes).port(), identity.pin());
  }

  private static Response who(Request request) {
    return Response.text(200, "" + request.caller().connection());
  }

  /** On the loop, so the client can take none of them meanwhile. */
  private static CompletableFuture<Response> flood(Request request) {
    for (int i = 0; i < 1000; i++) {
      request.hold().beat(new byte[255]);
    }
    return Response.text(200, "done").now();
  }

  private CompletableFuture<Response> hold(Request request) {
    Held one = new Held(request.hold(), new CompletableFuture<>());
    held.add(one);
    return one.answer();
  }

  private CompletableFuture<Response> sendHeld(Network from) {
    return from.send(
        to, Request.get("/").allowingAnswerOf(Request.LONGEST_ANSWER).withHold(hold), PATIENT);
  }

  private String ask(Network from, Request request) {
    return from.send(to, request, PATIENT).join().text();
  }

  @AfterEach
  void close() {
    List.of(client, peer, server).forEach(Network::close);
  }

  @Test
  void aTaskThatThrowsAtTheLeavingDoesNotCostTheNextItsTurn() {
    Heartbeats left = new Heartbeats();
    CompletableFuture<Boolean> next = new CompletableFuture<>();
    left.onLeave(
        () -> {
          throw new IllegalStateException("a planted failure");
        });
    left.onLeave(() -> next.complete(true));
    left.leave();
    assertTrue(next.isDone());
  }

  @Test
  void beatsComeFirstAndThenAnOrdinaryAnswerOfAnySize() throws Exception {
    for (int size : new int[] {0, 9_000, 1_000_000}) {
      var call = sendHeld(member);
      Held one = held.take();
      for (int length : new int[] {1, 255, 7}) {
        one.hold().beat(new byte[length]);
        assertEquals(length, beats.take().length);
      }
      byte[] body = new byte[size];
      new Random(size).nextBytes(body);
      one.answer().complete(Response.bytes(409, body).withHeader("notices", "a: b"));
      one.hold().beat(new byte[1]);
      Response answer = call.join();
      assertEquals(409, answer.status());
      assertEquals(Map.of("content-type", Response.BINARY, "notices", "a: b"), answer.headers());
      assertArrayEquals(body, answer.body());
      ask(member, NOW);
      assertFalse(one.hold().hasLeft());
      assertTrue(beats.isEmpty());
    }
    assertEquals(1, member.connectionsMade());
  }

  @Test
  void beatsThatTheClientHasNotTakenDoNotPileUp() {
    assertEquals("done", ask(member, Request.get("/flood").withHold(hold)));
    assertEquals(16, beats.size());
  }

  @Test
  void aBeatRestartsTheTimeOut() throws Exception {
    ask(member, NOW);
    Duration timeout = Duration.ofSeconds(2);
    var beaten = member.send(to, Request.get("/").withHold(new Heartbeats(_ -> {})), timeout);
    Held one = held.take();
    var later = member.send(to, Request.get("/"), timeout.plusMillis(500));
    while (!later.isDone()) {
      one.hold().beat(new byte[1]);
      Thread.sleep(20);
    }
    assertFalse(beaten.isDone());
    assertThrows(CompletionException.class, beaten::join);
    one.awaitLeaving();
  }

  @Test
  void otherClientsReadTheStreamAsItComesInBothVersions() throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {Tls.trusting(identity.pin()::equals)}, null);
    var request = HttpRequest.newBuilder(URI.create("https://" + to.address() + "/")).build();
    for (var version : HttpClient.Version.values()) {
      try (var http = HttpClient.newBuilder().sslContext(tls).version(version).build()) {
        var call = http.sendAsync(request, BodyHandlers.ofInputStream());
        Held one = held.take();
        one.hold().beat(new byte[] {7, 8});
        var head = call.join();
        assertEquals(200, head.statusCode());
        Map.of(
                "content-type", "application/x-quorate-held",
                "cache-control", "no-store",
                "x-accel-buffering", "no",
                "access-control-allow-origin", "*")
            .forEach((name, value) -> assertEquals(List.of(value), head.headers().allValues(name)));
        assertArrayEquals(new byte[] {2, 7, 8}, head.body().readNBytes(3));
        one.answer().complete(new Response(258, "a", new byte[] {'z'}, Map.of()).thenClose());
        assertEquals(
            "\0\1\2\0\20content-type: a\nz", new String(head.body().readAllBytes(), ISO_8859_1));

        call = http.sendAsync(request, BodyHandlers.ofInputStream());
        one = held.take();
        one.hold().beat(new byte[1]);
        call.join().body().close();
        one.awaitLeaving();
      }
    }
  }

  @Test
  void aBeatTooManyFailsItsRequestAndTheServerIsTold() throws Exception {
    var call = peer.send(to, Request.get("/").withHold(Heartbeats.upTo(0)), PATIENT);
    Held one = held.take();
    one.hold().beat(new byte[1]);
    var failure = assertThrows(CompletionException.class, call::join);
    assertTrue(failure.getMessage().contains("it only beats"), failure.getMessage());
    one.awaitLeaving();
  }

  @Test
  void beatsThatEndWithNoAnswerAreAFailure() throws Exception {
    var call = sendHeld(member);
    held.take().answer().complete(new Response(200, HeldAnswer.TYPE, new byte[] {1, 9}, Map.of()));
    var failure = assertThrows(CompletionException.class, call::join);
    assertTrue(failure.getMessage().contains("no answer"), failure.getMessage());
  }

  @Test
  void leavingCancellingAndClosingAllReachTheServer() throws Exception {
    var call = sendHeld(member);
    Held first = held.take();
    hold.leave();
    assertTrue(
        assertThrows(CompletionException.class, call::join).getCause() instanceof Unreachable);
    first.awaitLeaving();
    assertThrows(CompletionException.class, sendHeld(member)::join);
    assertEquals(1, member.connectionsMade());

    Request reused = Request.get("/");
    call = member.send(to, reused, PATIENT);
    Held second = held.take();
    call.cancel(false);
    second.awaitLeaving();

    var _ = member.send(to, reused, PATIENT);
    Held third = held.take();
    member.close();
    third.awaitLeaving();
  }

  @Test
  void leavingAbandonsAConnectionThatIsBeingMade() throws Exception {
    try (ServerSocket mute = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Endpoint there = new Endpoint("127.0.0.1:" + mute.getLocalPort(), identity.pin());
      var _ = member.send(there, NOW.withHold(hold), PATIENT);
      try (Socket socket = mute.accept()) {
        // Short of the handshake's own time-out.
        socket.setSoTimeout(8000);
        InputStream in = socket.getInputStream();
        assertEquals(22, in.read());
        hold.leave();
        in.readAllBytes();
        assertEquals(-1, in.read());
      }
    }
  }

  @Test
  void aBrowserThatGivesUpItsOnlyRequestIsClosed() throws Exception {
    try (RawHttp2 browser = new RawHttp2(to)) {
      browser.post(1, true);
      browser.write(RawHttp2.RESET, 0, 1, new byte[] {0, 0, 0, 8});
      assertTrue(browser.readUntil(RawHttp2.GOAWAY));
      held.take().awaitLeaving();
      assertFalse(browser.readUntil(RawHttp2.HEADERS));
    }
  }

  @Test
  void aBoothAndANodeKeepTheirConnections() throws Exception {
    for (Network from : List.of(member, peer)) {
      String first = ask(from, from.equals(peer) ? CLOSE : CLOSE.withHeader(Request.SHARED, "1"));
      var call = sendHeld(from);
      Held one = held.take();
      call.cancel(false);
      one.awaitLeaving();
      assertEquals(first, ask(from, NOW));
    }
  }

  @Test
  void aNodeMayCancelAnyNumberOfRequests() throws Exception {
    String first = ask(peer, NOW);
    for (int round = 0; round < 12; round++) {
      List<CompletableFuture<Response>> calls =
          Stream.generate(() -> peer.send(to, Request.get("/"), PATIENT)).limit(4000).toList();
      ask(peer, NOW);
      calls.forEach(call -> call.cancel(false));
      assertEquals(first, ask(peer, NOW));
      held.clear();
    }
  }

  @Test
  void anAnswerClosesItsConnectionUnlessAnotherRequestIsInFlight() throws Exception {
    var call = sendHeld(member);
    Held one = held.take();
    assertEquals(ask(member, CLOSE), ask(member, NOW));
    one.hold().beat(new byte[1]);
    one.answer().complete(Response.ok(new byte[300_000]).thenClose());
    assertFalse(call.join().headers().containsKey("connection"));

    Response next =
        member.send(to, CLOSE, PATIENT).thenCompose(_ -> member.send(to, CLOSE, PATIENT)).join();
    assertFalse(next.headers().containsKey("connection"));
    assertEquals(3, member.connectionsMade());
  }

  @Test
  void anAnswerClosesAnHttp1Connection() throws Exception {
    try (Socket socket = RawHttp2.connect(to, "http/1.1")) {
      socket.getOutputStream().write("GET /close HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(ISO_8859_1));
      String all = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
      assertTrue(all.startsWith("HTTP/1.1 200") && all.contains("connection: close"), all);
    }
  }
}
