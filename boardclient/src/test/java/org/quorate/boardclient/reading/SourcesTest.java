package org.quorate.boardclient.reading;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;
import org.quorate.tlog.SignedHead;

class SourcesTest {
  private final byte[] roll = new byte[2 << 20];
  @TempDir Path folder;

  @BeforeEach
  void writeRoll() throws IOException {
    new Random(1).nextBytes(roll);
    Files.write(Files.createDirectory(folder.resolve("record")).resolve("roll"), roll);
  }

  private void behavesAsASource(RecordSource source) throws IOException {
    assertArrayEquals(roll, source.read("roll", roll.length));
    assertThrows(BadRecordException.class, () -> source.read("roll", roll.length - 1));
    assertThrows(NoSuchFileException.class, () -> source.read("absent", 1));
    for (int offset : new int[] {0, 12_345, roll.length}) {
      try (InputStream in = source.open("roll", offset)) {
        assertArrayEquals(Arrays.copyOfRange(roll, offset, roll.length), in.readAllBytes());
      }
    }
  }

  @Test
  void aFolder() throws IOException {
    behavesAsASource(PublicRecord.at(folder + "/record").sources().getFirst());
    assertThrows(IllegalArgumentException.class, () -> PublicRecord.at(folder + "/absent"));
  }

  @Test
  void aWebServerThatIgnoresRanges() throws IOException {
    HttpServer server =
        SimpleFileServer.createFileServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            folder,
            SimpleFileServer.OutputLevel.NONE);
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/record";
      behavesAsASource(PublicRecord.at(url).sources().getFirst());
    } finally {
      server.stop(0);
    }
  }

  @Test
  void aStaticHostThatRedirectsAndForbidsMissingFiles() throws IOException {
    FakeReplica log = FakeReplica.honest(600);
    SignedHead older = FakeReplica.honest(300).head;
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String[] parts = exchange.getRequestURI().getPath().split("/", 3);
            if (!parts[1].equals("files")) {
              String next = parts[1].equals("loop") ? "loop" : "files";
              exchange.getResponseHeaders().set("Location", "/" + next + "/" + parts[2]);
              exchange.sendResponseHeaders(308, -1);
            } else if (parts[2].contains("001.p/") && !parts[2].startsWith("tile/1")) {
              exchange.sendResponseHeaders(403, -1); // Dropped, since the full tile is there.
            } else {
              byte[] file =
                  parts[2].equals("checkpoint") ? older.note() : log.read(parts[2], 1 << 20);
              exchange.sendResponseHeaders(200, file.length);
              exchange.getResponseBody().write(file);
            }
          }
        });
    server.start();
    String host = "http://127.0.0.1:" + server.getAddress().getPort();
    try (PublicRecord record = PublicRecord.at(host + "/moved");
        PublicRecord loop = PublicRecord.at(host + "/loop")) {
      CertifiedLog read =
          new HeadTracker(record, FakeReplica.POLICY, new byte[0], FakeReplica.ROOM, _ -> {})
              .refresh();
      assertArrayEquals(log.entry(299), read.entry(299));
      assertThrows(IOException.class, () -> loop.read("checkpoint", 1));
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.1 200 OK\r\nPadding: ", "HTTP/1.1 200 OK\r\n\r\n"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aHostThatTricklesIsGivenUpAndLeft(String beginning) throws Exception {
    try (ServerSocket host = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread trickling =
          Thread.startVirtualThread(
              () -> {
                try (Socket reader = host.accept()) {
                  reader.getOutputStream().write(beginning.getBytes(US_ASCII));
                  while (true) {
                    reader.getOutputStream().write('a');
                    Thread.sleep(20);
                  }
                } catch (IOException | InterruptedException left) {
                  // As it should.
                }
              });
      URI url = URI.create("http://127.0.0.1:" + host.getLocalPort());
      RecordSource source = new WebSource(url, Duration.ofSeconds(2));
      String why = assertThrows(IOException.class, () -> source.read("roll", 1 << 20)).getMessage();
      assertTrue(why.contains("too slowly"), why);
      host.close();
      trickling.join();
    }
  }

  @Test
  @Timeout(60)
  void aSourceThatHasFailedIsAskedAgainWhileAnotherHoldsItsAnswerBack() throws IOException {
    RecordSource honest = FakeReplica.honest(1);
    AtomicInteger tries = new AtomicInteger();
    Semaphore held = new Semaphore(0);
    try (PublicRecord record = PublicRecord.of(List.of(honest, FakeReplica.honest(2)))) {
      int answer =
          record.ask(
              source -> {
                if (!source.equals(honest)) {
                  held.acquireUninterruptibly();
                } else if (tries.incrementAndGet() > 1) {
                  return tries.get();
                }
                throw new IOException("down");
              });
      assertEquals(2, answer);
    } finally {
      held.release();
    }
  }

  @Test
  void aRedirectMayGoToHttpsAndNeverFromIt() throws IOException {
    URI plain = URI.create("http://example.org/a");
    URI secure = URI.create("https://example.org/a");
    assertEquals(secure, WebSource.target(plain, secure.toString(), 1));
    assertThrows(IOException.class, () -> WebSource.target(secure, plain.toString(), 1));
    assertThrows(IOException.class, () -> WebSource.target(plain, "ftp://example.org/a", 1));
  }

  @Test
  void aPinnedNode() throws IOException {
    TlsIdentity identity = TlsIdentity.generate();
    try (Network network = HttpNetwork.node(identity, 1);
        Listener listener =
            network.listen(
                ListenOptions.open("127.0.0.1:0", identity, 1),
                request -> CompletableFuture.completedFuture(serve(request)))) {
      Endpoint endpoint = new Endpoint("127.0.0.1:" + listener.port(), identity.pin());
      behavesAsASource(new NodeSource("node", endpoint, network));
    }
  }

  @Test
  @Timeout(100)
  void aNodeThatTricklesALongFileIsPassedOverWhileAnotherIsQuick() throws IOException {
    AtomicReference<Endpoint> first = new AtomicReference<>();
    try (Network network =
        new ForwardingNetwork(HttpNetwork.client(1)) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            first.compareAndSet(null, to);
            return to.equals(first.get()) ? new CompletableFuture<>() : serve(request).now();
          }
        }) {
      List<NodeSource> nodes =
          Stream.of("a:1", "b:1")
              .map(
                  at -> new NodeSource(at, new Endpoint(at, TlsIdentity.generate().pin()), network))
              .toList();
      try (PublicRecord record = PublicRecord.of(nodes)) {
        assertArrayEquals(roll, record.askInTurn(source -> source.open("roll", 0).readAllBytes()));
      }
    }
  }

  /** The slow node needs over four minutes for the file, and is never too slow to be used. */
  @Test
  @Timeout(150)
  void aLongDownloadLeavesASlowNodeOnceOneThatWasDownIsBack() throws IOException {
    AtomicBoolean back = new AtomicBoolean();
    try (Network quick =
            answering(ask -> back.getAndSet(true) ? serve(ask) : Response.text(502, "down"));
        Network slow =
            new ForwardingNetwork(HttpNetwork.client(1)) {
              @Override
              public CompletableFuture<Response> send(Endpoint to, Request ask, Duration timeout) {
                Response reply = arriving(ask);
                return new CompletableFuture<Response>()
                    .completeOnTimeout(reply, reply.body().length / 8, TimeUnit.MILLISECONDS);
              }
            };
        PublicRecord record = PublicRecord.of(List.of(nodeOn(quick), nodeOn(slow)))) {
      assertArrayEquals(roll, record.askInTurn(source -> source.open("roll", 0).readAllBytes()));
    }
  }

  /** Every fourth request finds its node down, so neither sends the whole file. */
  @Test
  void aLongDownloadGoesOnWhileAnyNodeDeliversThoughEachHasFailed() throws IOException {
    AtomicInteger asked = new AtomicInteger();
    ByteArrayOutputStream copy = new ByteArrayOutputStream();
    try (Network network =
            answering(
                ask ->
                    asked.getAndIncrement() % 4 == 0 ? Response.text(502, "down") : arriving(ask));
        PublicRecord record = PublicRecord.of(List.of(nodeOn(network), nodeOn(network)))) {
      record.askInTurn(source -> source.open("roll", copy.size()).transferTo(copy));
    }
    assertArrayEquals(roll, copy.toByteArray());
  }

  /** As a real network does, it tells the asker of the bytes. */
  private Response arriving(Request request) {
    Response reply = serve(request);
    Objects.requireNonNull(request.progress()).listener().accept(reply.body().length);
    return reply;
  }

  @Test
  void downloadsThatShareAThinLinkEachHaveTimeForAMib() {
    Duration needed = Duration.ofSeconds(DownloadWindow.LEAST * (8L << 20) / 70_000);
    assertTrue(NodeSource.LONGEST.compareTo(needed) >= 0, "70 kbit/s needs " + needed);
  }

  @Test
  void aNodeWithNoRoomForAnAnswerIsAskedAgainWhenTheReaderChooses() throws IOException {
    AtomicInteger asked = new AtomicInteger();
    Response full = Response.busy(Duration.ofDays(1));
    try (Network network = answering(ask -> asked.getAndIncrement() % 3 < 2 ? full : serve(ask));
        PublicRecord record = PublicRecord.of(List.of(nodeOn(network)))) {
      assertArrayEquals(roll, record.read("roll", roll.length));
      assertArrayEquals(roll, record.askInTurn(source -> source.open("roll", 0).readAllBytes()));
    }
  }

  @Test
  @Timeout(60)
  void aNodeThatNeverHasRoomIsGivenUp() throws IOException {
    try (Network network = answering(_ -> Response.busy(Duration.ofDays(1)))) {
      RecordSource node = nodeOn(network).within(Duration.ofSeconds(1));
      String why =
          assertThrows(IOException.class, () -> node.read("roll", roll.length)).getMessage();
      assertTrue(why.contains("503"), why);
    }
  }

  @Test
  void aNodeThatIsDownIsAskedOnce() throws IOException {
    AtomicInteger asked = new AtomicInteger();
    Response down = Response.busy(Duration.ZERO, "this replica is down");
    try (Network network = answering(ask -> asked.getAndIncrement() == 0 ? down : serve(ask))) {
      assertThrows(IOException.class, () -> nodeOn(network).read("roll", roll.length));
      assertEquals(1, asked.get());
    }
  }

  @Test
  void aHeadIsAskedForOnce() throws IOException {
    AtomicInteger asked = new AtomicInteger();
    Response full = Response.busy(Duration.ZERO);
    try (Network network = answering(ask -> asked.getAndIncrement() == 0 ? full : serve(ask))) {
      assertThrows(
          IOException.class, () -> nodeOn(network).read("checkpoint", SignedHead.MAX_BYTES));
      assertEquals(1, asked.get());
    }
  }

  private static NodeSource nodeOn(Network network) {
    return new NodeSource("node", new Endpoint("a:1", TlsIdentity.generate().pin()), network);
  }

  private static Network answering(Function<Request, Response> node) {
    return new ForwardingNetwork(HttpNetwork.client(1)) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
        return node.apply(request).now();
      }
    };
  }

  private Response serve(Request request) {
    String range = request.headers().get("range");
    if (!request.path().equals("/roll")) {
      return Response.text(404, "no such file");
    }
    if (range == null) {
      return Response.ok(roll);
    }
    String[] parts = range.split("[=-]", -1);
    int from = Integer.parseInt(parts[1]);
    int to = Math.min(roll.length, Integer.parseInt(parts[2]) + 1);
    return from >= to
        ? Response.text(416, "past the end")
        : new Response(
            206, "application/octet-stream", Arrays.copyOfRange(roll, from, to), Map.of());
  }

  @Test
  void aProvenEntryGoesBothWays() {
    byte[] bytes = new Proven(new byte[] {7, 8}, new byte[] {9}).encode();
    assertArrayEquals(new byte[] {1, 0, 2, 7, 8, 9}, bytes);
    assertEquals(1, Proven.decode(bytes).proof().length);
    assertArrayEquals(bytes, Proven.decode(bytes).encode());
    assertThrows(IllegalArgumentException.class, () -> Proven.decode(Arrays.copyOf(bytes, 4)));
  }
}
