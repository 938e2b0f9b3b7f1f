package org.quorate.lab.drill.lean;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.net.Endpoint;
import org.quorate.net.Entrance;
import org.quorate.net.Handler;
import org.quorate.net.Heartbeats;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;
import org.quorate.net.Unreachable;

class LeanNetworkTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final int WAIT_S = 60;

  private final TlsIdentity identity = TlsIdentity.generate();
  private final HttpNetwork real = HttpNetwork.client(1);
  private final LeanNetwork lean = new LeanNetwork(1, Duration.ofMillis(2), 2);

  @AfterEach
  void close() {
    lean.close();
    real.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void requestsOfAnySizeShareOneConnection(int roundTripMs) throws Exception {
    Endpoint echo = serve(request -> Response.ok(request.body()).withHeader("a", "b").now());
    try (LeanScope hers = lean.withOwnConnections(Duration.ofMillis(roundTripMs))) {
      for (int size : List.of(0, 1, 2000, 40_000)) {
        byte[] body = new byte[size];
        new Random(size).nextBytes(body);
        Response reply = hers.send(echo, Request.post("/echo", body), LIMIT).get(WAIT_S, SECONDS);
        assertArrayEquals(body, reply.body());
        assertEquals("b", reply.headers().get("a"));
      }
      assertEquals(1, hers.connectionsMade());
      assertEquals(1, lean.handshakes());
    }
  }

  @Test
  void sheHearsABeatAndTheServerSeesHerLeave() throws Exception {
    var left = new CompletableFuture<Boolean>();
    Endpoint holder =
        serve(
            request -> {
              request.hold().onLeave(() -> left.complete(true));
              request.hold().beat(new byte[] {7});
              return new CompletableFuture<>();
            });
    var beat = new CompletableFuture<byte[]>();
    Heartbeats hold = new Heartbeats(beat::complete);
    try (LeanScope hers = lean.withOwnConnections(Duration.ZERO)) {
      var reply = hers.send(holder, Request.get("/hold").withHold(hold), LIMIT);
      assertArrayEquals(new byte[] {7}, beat.get(WAIT_S, SECONDS));
      hold.leave();
      assertTrue(left.get(WAIT_S, SECONDS));
      assertEquals("it was cancelled", failureOf(reply).getMessage());
    }
  }

  /** The network has two files, so each must come back. */
  @Test
  void aRefusedConnectionFailsItsRequestAndFreesItsFile() throws Exception {
    Endpoint gone;
    try (ServerSocket port = port()) {
      gone = at(port.getLocalPort());
    }
    try (LeanScope hers = lean.withOwnConnections(Duration.ZERO)) {
      for (int i = 0; i < 5; i++) {
        assertTrue(failureOf(hers.send(gone, Request.get("/"), LIMIT)).refused());
      }
    }
    assertEquals(0, lean.shortages());
  }

  /** B2380. The network has two files, and each voter keeps her connection. */
  @Test
  void withNoFileLeftTheLongestIdleConnectionGivesWay() throws Exception {
    Endpoint echo = serve(request -> Response.ok(request.body()).now());
    try (LeanScope first = lean.withOwnConnections(Duration.ZERO);
        LeanScope second = lean.withOwnConnections(Duration.ZERO);
        LeanScope third = lean.withOwnConnections(Duration.ZERO)) {
      for (LeanScope hers : List.of(first, second, third, second, first)) {
        assertEquals(200, hers.send(echo, Request.get("/"), LIMIT).get(WAIT_S, SECONDS).status());
      }
      assertEquals(2, first.connectionsMade());
      assertEquals(1, second.connectionsMade());
      assertEquals(2, lean.shortages());
      assertEquals(2, lean.mostOpen());
    }
  }

  /** Or a server would do other work for her than for a real voter. */
  @Test
  void sheOffersTheKeySharesOfTheRealClient() throws IOException {
    try (Network hers = lean.withOwnConnections(Duration.ZERO);
        Network theirs = real.withOwnConnections()) {
      assertEquals(keyShares(theirs), keyShares(hers));
    }
  }

  /** Each share's group and length. */
  private List<Integer> keyShares(Network client) throws IOException {
    try (ServerSocket port = port()) {
      var _ =
          client.send(at(port.getLocalPort()), Request.get("/").through(Entrance.MEMBER), LIMIT);
      try (Socket socket = port.accept()) {
        socket.setSoTimeout(WAIT_S * 1000);
        int length = ByteBuffer.wrap(socket.getInputStream().readNBytes(5)).getChar(3);
        ByteBuffer hello = ByteBuffer.wrap(socket.getInputStream().readNBytes(length)).position(38);
        skip(hello, hello.get());
        skip(hello, hello.getChar());
        skip(hello, hello.get() + 2);
        while (hello.getChar() != 51) {
          skip(hello, hello.getChar());
        }
        int end = hello.getChar() + hello.position();
        List<Integer> shares = new ArrayList<>();
        for (skip(hello, 2); hello.position() < end; skip(hello, shares.getLast())) {
          shares.addAll(List.of((int) hello.getChar(), (int) hello.getChar()));
        }
        return shares;
      }
    }
  }

  private static void skip(ByteBuffer buffer, int bytes) {
    buffer.position(buffer.position() + bytes);
  }

  private static ServerSocket port() throws IOException {
    ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    port.setSoTimeout(WAIT_S * 1000);
    return port;
  }

  private Endpoint serve(Handler handler) {
    return at(real.listen(ListenOptions.open("127.0.0.1:0", identity, 50_000), handler).port());
  }

  private Endpoint at(int port) {
    return new Endpoint("127.0.0.1:" + port, identity.pin());
  }

  private static Unreachable failureOf(CompletableFuture<Response> reply) {
    var failure = assertThrows(ExecutionException.class, () -> reply.get(WAIT_S, SECONDS));
    return assertInstanceOf(Unreachable.class, failure.getCause());
  }
}
