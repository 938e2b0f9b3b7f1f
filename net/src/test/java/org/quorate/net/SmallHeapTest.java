package org.quorate.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A port's bounds hold in a process with a sixth of a node's least heap. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SmallHeapTest {
  private static final Duration PATIENT = Duration.ofSeconds(60);
  private static final int STREAMS = 16_000;

  private final TlsIdentity friend = TlsIdentity.generate();
  private final Network honest = HttpNetwork.client(1);
  private final HttpNetwork peer = HttpNetwork.node(friend, 1);
  private final List<AutoCloseable> sockets = new ArrayList<>();
  private Process server;
  private Endpoint to;

  static final class Server {
    private Server() {}

    static void main(String[] args) {
      TlsIdentity identity = TlsIdentity.generate();
      var buffers = ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
      Routes routes =
          new Routes()
              .get("/who", request -> Response.text(200, "" + request.caller().connection()).now())
              .get("/direct", _ -> Response.text(200, "" + buffers.usedDirectMemory()).now())
              .post("/", _ -> new CompletableFuture<>());
      var options =
          ListenOptions.open("127.0.0.1:0", identity, 2000)
              .withKnownPeers(Set.of(new Pin(args[0])));
      int port = HttpNetwork.node(identity, 1).listen(options, routes).port();
      System.out.println("127.0.0.1:" + port + "\n" + identity.pin().hex());
    }
  }

  @BeforeEach
  void start() throws IOException {
    server =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Server.class.getName(),
                friend.pin().hex())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    to = new Endpoint(server.inputReader().readLine(), new Pin(server.inputReader().readLine()));
  }

  @AfterEach
  void stop() throws Exception {
    server.destroyForcibly().waitFor();
    for (AutoCloseable socket : sockets) {
      socket.close();
    }
    List.of(honest, peer).forEach(Network::close);
  }

  private String ask(Network from, String path) {
    Response answer = from.send(to, Request.get(path), PATIENT).join();
    assertEquals(200, answer.status());
    return answer.text();
  }

  private interface Input {
    void send(RawHttp2 connection) throws IOException;
  }

  /** The server may cut any of the connections, but must keep one that it had. */
  private void outlives(int connections, Input input) throws Exception {
    String before = ask(honest, "/who");
    for (int i = 0; i < connections; i++) {
      try {
        RawHttp2 connection = new RawHttp2(to);
        sockets.add(connection);
        input.send(connection);
      } catch (IOException cut) {
        // Its own fault.
      }
    }
    assertEquals(before, ask(honest, "/who"));
  }

  /** Sends so many requests, and waits until the server has read them. */
  private static Input requests(int flags, byte[] head) {
    return connection -> {
      for (int i = 0; i < STREAMS; i++) {
        connection.write(RawHttp2.HEADERS, flags, 2 * i + 1, head);
      }
      connection.write(RawHttp2.PING, 0, 0, new byte[8]);
      var _ = connection.readUntil(RawHttp2.PING);
    };
  }

  private static byte[] post(int pathLength) {
    ByteArrayOutputStream head = new ByteArrayOutputStream();
    int rest = pathLength - 127;
    head.writeBytes(new byte[] {(byte) 0x83, (byte) 0x87, 0x01, 1, 'a', 0x04, 0x7f});
    head.writeBytes(new byte[] {(byte) (rest | 128), (byte) (rest >> 7)});
    head.writeBytes("/".repeat(pathLength).getBytes(US_ASCII));
    return head.toByteArray();
  }

  @Test
  void unfinishedRequestsWithLongPaths() throws Exception {
    outlives(2, requests(4, post(7800)));
  }

  @Test
  void requestsThatWaitForTheirHandler() throws Exception {
    outlives(12, requests(5, RawHttp2.POST));
  }

  @Test
  void connectionsThatStopInsideAFrame() throws Exception {
    int connections = 200;
    outlives(
        connections,
        connection -> {
          connection.post(1, true);
          connection.stopInsideAFrame(20, 16_000);
          var _ = connection.readUntil(RawHttp2.PING);
        });
    long direct = Long.parseLong(ask(honest, "/direct"));
    assertTrue(direct < connections * (48L << 10), direct + " bytes of buffers");
  }

  @Test
  void unfinishedHeadsOfManyHeaders() throws Exception {
    String before = ask(honest, "/who");
    byte[] asked = "GET /who HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII);
    byte[] endless = ("GET /who HTTP/1.1\r\n" + "a:b\r\n".repeat(2600)).getBytes(US_ASCII);
    for (int i = 0; i < 300; i++) {
      Socket socket = RawHttp2.connect(to, "http/1.1");
      sockets.add(socket);
      socket.getOutputStream().write(asked);
      assertEquals('H', socket.getInputStream().read());
      socket.getOutputStream().write(endless);
    }
    assertEquals(before, ask(honest, "/who"));
  }

  @Test
  void aPeersConnectionsAreLimitedAndItsNewestAreKept() {
    List<ClientScope> links = Stream.generate(peer::withOwnConnections).limit(100).toList();
    List<String> ids = links.stream().map(link -> ask(link, "/who")).toList();
    long kept =
        IntStream.iterate(links.size() - 1, i -> i >= 0, i -> i - 1)
            .takeWhile(
                i ->
                    links
                        .get(i)
                        .send(to, Request.get("/who"), PATIENT)
                        .handle((answer, _) -> answer != null && answer.text().equals(ids.get(i)))
                        .join())
            .count();
    assertEquals(32, kept);
  }
}
