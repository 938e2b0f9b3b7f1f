package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The JVM counts a thread's rests, and not its waits for sockets. */
@Timeout(60)
class RestTest {
  private static final Duration PATIENT = Duration.ofSeconds(50);
  private static final int PIECES = 128;

  private final TlsIdentity identity = TlsIdentity.generate();
  private final HttpNetwork server = HttpNetwork.node(identity, 1);
  private final HttpNetwork client = HttpNetwork.client(1);
  private Endpoint to;

  @BeforeEach
  void listen(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("large"), new byte[PIECES << 16]);
    Routes routes =
        new Routes()
            .get("/rests", _ -> Response.text(200, "" + restsOfThisThread()).now())
            .get("/large", _ -> Response.ofFile(file).now());
    ListenOptions options = ListenOptions.open("127.0.0.1:0", identity, 1000);
    int port = server.listen(options, routes, new ConnectionLimit(1000)).port();
    to = new Endpoint("127.0.0.1:" + port, identity.pin());
  }

  @AfterEach
  void close() {
    client.close();
    server.close();
  }

  private static long restsOfThisThread() {
    long id = Thread.currentThread().threadId();
    return ManagementFactory.getThreadMXBean().getThreadInfo(id).getWaitedCount();
  }

  private long rests() {
    return Long.parseLong(client.send(to, Request.get("/rests"), PATIENT).join().text());
  }

  private void connect(int members) {
    Stream.generate(() -> client.withOwnConnections().send(to, Request.get("/rests"), PATIENT))
        .limit(members)
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Test
  void aLoopRestsOnlyOnceItServesACrowd() {
    connect(PortLoop.CROWD - 2);
    long before = rests();
    for (int i = 0; i < 20; i++) {
      assertEquals(before, rests());
    }
    connect(1);
    awaitRest();
  }

  private void awaitRest() {
    for (long before = rests(); rests() == before; ) {
      Thread.onSpinWait();
    }
  }

  @Test
  void aDownloadDoesNotWaitForARestAfterEachPiece() {
    connect(PortLoop.CROWD);
    awaitRest();
    long before = rests();
    assertEquals(200, client.send(to, Request.get("/large"), PATIENT).join().status());
    long during = rests() - before;
    assertTrue(during < PIECES / 4, during + " rests");
  }
}
