package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node's request that hears beats has its time once it has arrived. */
@Timeout(60)
class PeerUploadTest {
  private static final Duration SHORT = Duration.ofMillis(300);

  private final TlsIdentity identity = TlsIdentity.generate();
  private final Network server = HttpNetwork.node(identity, 1);
  private final Network peer = HttpNetwork.node(identity, 1);

  /** The server reads nothing while its handler waits for this. */
  private final CompletableFuture<Response> reads = new CompletableFuture<>();

  @AfterEach
  void close() {
    reads.cancel(false);
    peer.close();
    server.close();
  }

  private Endpoint connect() {
    Routes routes =
        new Routes()
            .post("/quick", _ -> Response.ok(new byte[0]).now())
            .post("/jam", _ -> reads.join().now())
            .post("/silent", _ -> new CompletableFuture<>());
    var options = ListenOptions.peers("127.0.0.1:0", identity, 1 << 20, Set.of(identity.pin()));
    Endpoint to =
        new Endpoint("127.0.0.1:" + server.listen(options, routes).port(), identity.pin());
    peer.send(to, Request.post("/quick", new byte[1]), Duration.ofSeconds(30)).join();
    return to;
  }

  private CompletableFuture<Response> upload(Endpoint to, String path) {
    return peer.send(
        to, Request.post(path, new byte[1 << 19]).withHold(new Heartbeats(_ -> {})), SHORT);
  }

  private static void assertTimesOut(CompletableFuture<Response> call) {
    Throwable cause = assertThrows(CompletionException.class, call::join).getCause();
    assertTrue(cause instanceof Unreachable lost && lost.timedOut(), String.valueOf(cause));
  }

  @Test
  void itDoesNotTimeOutOnItsWay() {
    Endpoint to = connect();
    assertTimesOut(peer.send(to, Request.post("/jam", new byte[1]), SHORT));
    var upload = upload(to, "/quick");
    assertTimesOut(peer.send(to, Request.post("/silent", new byte[1]), SHORT.multipliedBy(2)));
    reads.complete(Response.ok(new byte[0]));
    assertEquals(200, upload.join().status());
  }

  @Test
  void itTimesOutIfTheServerHasItAndSaysNothing() {
    assertTimesOut(upload(connect(), "/silent"));
  }
}
