package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.net.admission.WaitingLine;

/** Who gets a handshake, a socket and a thread when there are too few. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StormTest {
  private static final Duration PATIENT = Duration.ofSeconds(50);
  private static final Request GET = Request.get("/").through(Entrance.MEMBER);

  private final TlsIdentity identity = TlsIdentity.generate();
  private final TlsIdentity friend = TlsIdentity.generate();
  private final HttpNetwork server = HttpNetwork.node(identity, 1);
  private final HttpNetwork client = HttpNetwork.client(1);
  private final HttpNetwork peer = HttpNetwork.node(friend, 1);
  private final Door door = Door.plain(1, server::after);
  private final Semaphore arrived = new Semaphore(0);
  private final CompletableFuture<Response> answer = new CompletableFuture<>();

  @AfterEach
  void close() {
    answer.complete(Response.text(200, ""));
    List.of(client, peer, server).forEach(Network::close);
  }

  private Endpoint listen(ConnectionLimit limit) {
    Routes routes =
        new Routes()
            .get("/", _ -> Response.text(200, Thread.currentThread().getName()).now())
            .get("/hold", _ -> hold())
            .get("/block", _ -> hold().join().now());
    ListenOptions options =
        ListenOptions.open("127.0.0.1:0", identity, 1000)
            .withKnownPeers(Set.of(friend.pin()))
            .behind(door);
    return new Endpoint(
        "127.0.0.1:" + server.listen(options, routes, limit).port(), identity.pin());
  }

  private CompletableFuture<Response> hold() {
    arrived.release();
    return answer;
  }

  private CompletableFuture<Response> held(Network from, Endpoint to, String path) {
    var call = from.send(to, Request.get(path), PATIENT);
    arrived.acquireUninterruptibly();
    return call;
  }

  @Test
  void aBurstAtAColdServerWaitsAndNobodyIsShedBeforeHerTime() {
    Endpoint to = listen(new ConnectionLimit(1000));
    try (HttpNetwork crowd = HttpNetwork.client(4)) {
      Stream.generate(() -> visit(crowd, to))
          .limit(200)
          .toList()
          .forEach(call -> assertEquals(200, call.join().status()));
    }
  }

  /** How many handshakes fit in a hello's 30 s is up to the machine, so she may have to return. */
  private static CompletableFuture<Response> visit(HttpNetwork crowd, Endpoint to) {
    long came = System.nanoTime();
    return crowd
        .withOwnConnections()
        .send(to, GET, PATIENT)
        .exceptionallyCompose(
            failure -> {
              long waited = Duration.ofNanos(System.nanoTime() - came).toMillis();
              assertTrue(waited >= WaitingLine.LONGEST, "after " + waited + " ms: " + failure);
              return visit(crowd, to);
            });
  }

  @Test
  void aStrangerWaitsForHerTurnAndAPeerNeedsNone() {
    Endpoint to = listen(new ConnectionLimit(1000));
    List<Runnable> seats = Stream.generate(door::hold).limit(door.state().seats()).toList();
    var hers = visit(client, to);
    assertEquals(200, peer.send(to, GET, PATIENT).join().status());
    assertFalse(hers.isDone());

    seats.getFirst().run();
    assertEquals(200, hers.join().status());
    assertEquals(1, door.state().given());
  }

  @Test
  void aKnownPeerIsServedWhileTheThreadsForStrangersAreStuck() {
    Endpoint to = listen(new ConnectionLimit(1000));
    String forPeers = peer.send(to, GET, PATIENT).join().text();
    assertFalse(forPeers.startsWith("net-public"), forPeers);
    try (Network unknown = HttpNetwork.node(TlsIdentity.generate(), 1)) {
      assertTrue(unknown.send(to, GET, PATIENT).join().text().startsWith("net-public"));
    }
    var stuck = held(client, to, "/block");
    assertEquals(forPeers, peer.send(to, GET, PATIENT).join().text());
    assertFalse(stuck.isDone());
  }

  @Test
  void aFullServerClosesTheIdleThenRefusesStrangersAndNeverCutsARequest() {
    ConnectionLimit limit = new ConnectionLimit(10);
    Endpoint to = listen(limit);
    client.send(to, GET, PATIENT).join();
    var calls =
        Stream.generate(() -> held(client.withOwnConnections(), to, "/hold")).limit(10).toList();
    assertTrue(limit.isShort());
    long handshakes = ClientHello.STARTED.sum();
    assertThrows(CompletionException.class, client.send(to, GET, PATIENT)::join);
    assertEquals(handshakes, ClientHello.STARTED.sum());
    assertEquals(200, peer.send(to, GET, PATIENT).join().status());
    answer.complete(Response.text(201, ""));
    calls.forEach(call -> assertEquals(201, call.join().status()));
  }

  @Test
  void socketsThatHaveHadNoHandshakeCloseEachOtherAndNoIdleReader() throws IOException {
    ConnectionLimit limit = new ConnectionLimit(20);
    Endpoint to = listen(limit);
    ClientScope reader = client.withOwnConnections();
    reader.send(to, GET, PATIENT).join();
    List<Socket> mute = new ArrayList<>();
    try {
      for (int i = 0; i < 300; i++) {
        mute.add(
            new Socket(InetAddress.getLoopbackAddress(), Addresses.parse(to.address()).port()));
      }
      // The kernel hands them over in no fixed order. All but the few that fit must be closed,
      // short
      // of the time that a first request may take.
      long until = System.nanoTime() + Duration.ofSeconds(8).toNanos();
      List<Socket> open = new ArrayList<>(mute);
      while (open.size() > 40 && System.nanoTime() < until) {
        open.removeIf(StormTest::isClosed);
      }
      assertTrue(open.size() <= 40, open.size() + " are still open");
      assertEquals(200, peer.send(to, GET, PATIENT).join().status());
      assertEquals(200, client.send(to, GET, PATIENT).join().status());
      reader.send(to, GET, PATIENT).join();
      assertEquals(1, reader.connectionsMade());
    } finally {
      for (Socket socket : mute) {
        socket.close();
      }
    }
  }

  private static boolean isClosed(Socket socket) {
    try {
      socket.setSoTimeout(1);
      return socket.getInputStream().read() < 0;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }
}
