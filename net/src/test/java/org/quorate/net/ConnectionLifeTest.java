package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;

/** How connections are made, held back, closed and made again. */
@Timeout(120)
class ConnectionLifeTest {
  private static final Duration PATIENT = Duration.ofSeconds(60);
  private static final Request GET = Request.get("/");
  private static final Handler WHO =
      request -> Response.text(200, "" + request.caller().connection()).now();

  private final TlsIdentity identity = TlsIdentity.generate();
  private final TlsIdentity friend = TlsIdentity.generate();
  private final HttpNetwork server = HttpNetwork.node(identity, 1);
  private final HttpNetwork client = HttpNetwork.client(1);
  private final HttpNetwork peer = HttpNetwork.node(friend, 1);
  private final ListenOptions open = ListenOptions.open("127.0.0.1:0", identity, 1000);

  @AfterEach
  void close() {
    List.of(client, peer, server).forEach(Network::close);
  }

  private Endpoint at(Listener listener) {
    return new Endpoint("127.0.0.1:" + listener.port(), identity.pin());
  }

  private static String ask(Network network, Endpoint to) {
    return network.send(to, GET, PATIENT).join().text();
  }

  @Test
  void pastTheLimitTheLongestIdleStrangerGoesAndPeersStay() {
    ConnectionLimit limit = new ConnectionLimit(20);
    Endpoint to = at(server.listen(open.withKnownPeers(Set.of(friend.pin())), WHO, limit));
    String peers = ask(peer, to);
    ClientScope first = client.withOwnConnections();
    String firsts = ask(first, to);
    for (int i = 0; i < 100; i++) {
      ask(client.withOwnConnections(), to);
      assertTrue(limit.open() <= 21, limit.open() + " open");
    }
    assertEquals(peers, ask(peer, to));
    assertNotEquals(firsts, ask(first, to));
    assertEquals(2, first.connectionsMade());
  }

  @Test
  void anIdleConnectionIsToldToLeaveWhenThereIsNoRoom() throws Exception {
    try (RawHttp2 idle = new RawHttp2(at(server.listen(open, WHO, new ConnectionLimit(1))))) {
      idle.post(1, true);
      assertTrue(idle.readUntil(RawHttp2.HEADERS));
      assertTrue(idle.readUntil(RawHttp2.GOAWAY));
      assertFalse(idle.readUntil(RawHttp2.HEADERS));
    }
  }

  @Test
  void aRequestThatCrossesTheServersGoodbyeIsHandledOnceOnANewConnection() throws Exception {
    AtomicInteger handled = new AtomicInteger();
    ConnectionLimit limit = new ConnectionLimit(1);
    Endpoint to =
        at(
            server.listen(
                open, _ -> Response.text(200, "" + handled.incrementAndGet()).now(), limit));
    ask(client, to);
    CompletableFuture<CompletableFuture<Response>> crossing = new CompletableFuture<>();
    client.after(
        Duration.ZERO,
        () -> {
          // This loop reads nothing meanwhile, so the request is written before the goodbye is
          // seen.
          Eventually.sees("every connection to close", limit::open, open -> open == 0);
          crossing.complete(client.send(to, GET, PATIENT));
        });
    assertEquals("2", crossing.join().join().text());
  }

  /** With one thread and no key, a network's timers and its port share a loop. */
  private static void pauseWhile(Network network, Runnable meanwhile) {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    network.after(
        Duration.ZERO,
        () -> {
          paused.complete(null);
          resumed.join();
        });
    paused.join();
    try {
      meanwhile.run();
    } finally {
      resumed.complete(null);
    }
  }

  @Test
  void aServerThatWasPausedSkipsCancelledRequestsAndHellosWhoseSendersHaveLeft() {
    assumeTrue(EventLoops.EPOLL);
    AtomicInteger handled = new AtomicInteger();
    try (Network paused = HttpNetwork.client(1)) {
      Endpoint to =
          at(paused.listen(open, _ -> Response.text(200, "" + handled.incrementAndGet()).now()));
      ask(client, to);
      List<ClientScope> crowd = Stream.generate(client::withOwnConnections).limit(200).toList();
      List<CompletableFuture<Response>> patient = new ArrayList<>();
      pauseWhile(
          paused,
          () -> {
            patient.add(client.send(to, GET, PATIENT));
            // Short of the time after which a silent connection is replaced.
            Duration brief = Duration.ofMillis(300);
            Stream.generate(() -> client.send(to, GET, brief))
                .limit(100)
                .toList()
                .forEach(call -> assertThrows(CompletionException.class, call::join));
            LockSupport.parkNanos(Duration.ofMillis(1200).toNanos());
          });
      assertEquals("2", patient.getFirst().join().text());
      assertEquals("3", ask(client, to));

      patient.clear();
      long handshakes = ClientHello.STARTED.sum();
      pauseWhile(
          paused,
          () -> {
            crowd.forEach(member -> patient.add(member.send(to, GET, PATIENT)));
            // The first timer runs after every dial, and the second after the loop has next looked
            // at its sockets and written every hello. By the third they have grown old.
            CompletableFuture<Void> old = new CompletableFuture<>();
            Runnable age = () -> client.after(Duration.ofMillis(3500), () -> old.complete(null));
            client.after(Duration.ZERO, () -> client.after(Duration.ofMillis(500), age));
            old.join();
            crowd.forEach(ClientScope::close);
            CompletableFuture<Void> closed = new CompletableFuture<>();
            client.after(Duration.ofMillis(200), () -> closed.complete(null));
            closed.join();
          });
      patient.forEach(call -> call.exceptionally(_ -> null).join());
      assertEquals("4", ask(client.withOwnConnections(), to));
      handshakes = ClientHello.STARTED.sum() - handshakes;
      assertTrue(handshakes < 50, handshakes + " handshakes");
    }
  }

  @Test
  void aClosedScopeLeavesNothingOpenAndMakesNothingNew() throws InterruptedException {
    ConnectionLimit limit = new ConnectionLimit(1000);
    Endpoint to = at(server.listen(open, WHO, limit));
    ClientScope scope = client.withOwnConnections();
    assertEquals(ask(scope, to), ask(scope, to));
    scope.close();
    assertThrows(CompletionException.class, () -> ask(scope, to));
    assertEquals(1, scope.connectionsMade());
    Eventually.sees("every connection to close", limit::open, open -> open == 0);
  }

  @Test
  void everyAddressOfANameIsTried() {
    int port = server.listen(open.boundTo("127.0.0.3:0"), WHO).port();
    InetAddress[] all = {InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.3")};
    try (Network resolving = new HttpNetwork(new Dialer(null, _ -> all), 1, 0)) {
      assertEquals(
          200,
          resolving
              .send(new Endpoint("two.test:" + port, identity.pin()), GET, PATIENT)
              .join()
              .status());
    }
  }

  @Test
  void aBrowserGetsAProtocolInWhichItCanLeaveADeadConnection(@TempDir Path folder)
      throws Exception {
    TestCertificate shown =
        TestCertificate.write(folder, "EC", "127.0.0.1", Instant.parse("2031-03-01T00:00:00Z"));
    var options = new ListenOptions(open.address(), open.identity(), 0, null, shown.load());
    Endpoint to = new Endpoint(at(server.listen(options, WHO)).address(), shown.pin());
    try (var browser = RawHttp2.connect(to, "h2", "http/1.1")) {
      assertEquals("http/1.1", browser.getApplicationProtocol());
    }
  }

  @Test
  void aRenewedCertificateIsShownWithoutARestart(@TempDir Path folder) throws Exception {
    Instant expires = Instant.parse("2031-03-01T00:00:00Z");
    TestCertificate old = TestCertificate.write(folder, "RSA", "127.0.0.1", expires);
    ListenOptions options =
        new ListenOptions(
            open.address(),
            open.identity(),
            open.maxBodyBytes(),
            null,
            new PublicCertificate(old.chain(), old.key()));
    Endpoint to = at(server.listen(options, WHO));
    RawHttp2.connect(new Endpoint(to.address(), old.pin()), "h2").close();
    String pinned = ask(client, to);

    Instant later = expires.plusSeconds(86_400);
    Pin renewed = TestCertificate.write(folder, "EC", "127.0.0.1", later).pin();
    Eventually.holds(
        "the renewed certificate",
        () -> {
          try {
            RawHttp2.connect(new Endpoint(to.address(), renewed), "h2").close();
            return true;
          } catch (SSLException notYet) {
            return false;
          }
        });
    assertEquals(later, options.publicCertificate().expires());
    assertEquals(pinned, ask(client, to));
  }

  @Test
  void oneWayMessagesOfAnySizeArriveInOrderWithTheirSendersKeyOnAPublicPort() throws Exception {
    BlockingQueue<Request> told = new LinkedBlockingQueue<>();
    Handler note =
        request -> {
          told.add(request);
          return new CompletableFuture<>();
        };
    Endpoint to = at(server.listen(open.withKnownPeers(Set.of(friend.pin())), note));
    Random random = new Random(1);
    List<byte[]> bodies = new ArrayList<>();
    for (int length : new int[] {0, 1, 16_381, 16_382, 32_765, 3_000_000, 5}) {
      bodies.add(new byte[length]);
      random.nextBytes(bodies.getLast());
      peer.tell(to, Request.post("/m", bodies.getLast()));
    }
    for (byte[] body : bodies) {
      Request request = told.take();
      assertArrayEquals(body, request.body());
      assertEquals("POST /m", request.toString());
      assertEquals(friend.pin(), request.caller().pin());
    }
    client.tell(to, Request.post("/m", new byte[1]));
    assertNull(told.take().caller().pin());
  }

  @Test
  void aWatchedRequestOutlastsItsSilenceOnlyWhileItProgresses() throws Exception {
    Endpoint direct =
        at(
            server.listen(
                open,
                new Routes()
                    .get("/", _ -> Response.ok(new byte[3_000_000]).now())
                    .get("/never", _ -> new CompletableFuture<>())));
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> relaySlowly(proxy, Addresses.parse(direct.address()).port()));
      Endpoint to = new Endpoint("127.0.0.1:" + proxy.getLocalPort(), identity.pin());
      assertEquals(
          404, client.send(to, Request.post("/warm", new byte[0]), PATIENT).join().status());
      Duration timeout = Duration.ofSeconds(2);
      Request large = GET.allowingAnswerOf(3_000_000);
      var patient = client.send(to, large.untilStalled(timeout), PATIENT);
      var plain = client.send(to, large, timeout);
      var stalled = client.send(to, Request.get("/never").untilStalled(timeout), PATIENT);
      assertThrows(CompletionException.class, plain::join);
      assertEquals(3_000_000, patient.join().body().length);
      assertTrue(
          assertThrows(CompletionException.class, stalled::join)
              .getMessage()
              .contains("no progress"));
    }
  }

  /** Passes on at most 1.6 MB a second of what the server sends. */
  private static void relaySlowly(ServerSocket proxy, int port) {
    try (Socket near = proxy.accept();
        Socket far = new Socket(InetAddress.getLoopbackAddress(), port);
        ExecutorService upward = Executors.newVirtualThreadPerTaskExecutor()) {
      var _ = upward.submit(() -> near.getInputStream().transferTo(far.getOutputStream()));
      byte[] buffer = new byte[16_000];
      for (int read; (read = far.getInputStream().read(buffer)) > 0; Thread.sleep(10)) {
        near.getOutputStream().write(buffer, 0, read);
      }
    } catch (IOException | InterruptedException e) {
      // The test has ended.
    }
  }

  @Test
  void theJdksClientGetsAnswersFilesAndRefusalsOnOneConnection(@TempDir Path folder)
      throws Exception {
    Path file = Files.write(folder.resolve("roll"), new byte[200_000]);
    Routes routes =
        new Routes()
            .get("/", WHO)
            .post("/", request -> Response.ok(request.body()).now())
            .get("/roll", _ -> Response.ofFile(file).now());
    String root = "https://" + at(server.listen(open, routes)).address() + "/";
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {Tls.trusting(identity.pin()::equals)}, null);
    for (var version : HttpClient.Version.values()) {
      try (var http = HttpClient.newBuilder().sslContext(tls).version(version).build()) {
        var text = BodyHandlers.ofString();
        String who = http.send(request(root + "?a=b").build(), text).body();
        var echo = http.send(request(root).POST(BodyPublishers.ofString("hi")).build(), text);
        assertEquals("hi", echo.body());
        assertEquals(version, echo.version());
        assertEquals("*", echo.headers().firstValue("access-control-allow-origin").orElseThrow());
        assertEquals(200_000, http.send(request(root + "roll").build(), text).body().length());
        assertEquals(200, http.send(request(root).HEAD().build(), text).statusCode());
        assertEquals(
            413,
            http.send(request(root).POST(BodyPublishers.ofString("x".repeat(1001))).build(), text)
                .statusCode());
        assertEquals(who, http.send(request(root).build(), text).body());
      }
    }
  }

  private static HttpRequest.Builder request(String uri) {
    return HttpRequest.newBuilder(URI.create(uri));
  }
}
