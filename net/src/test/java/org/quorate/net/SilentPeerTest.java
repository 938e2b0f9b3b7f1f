package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A silence between nodes may be a full link's, or a dead peer's. */
@Timeout(90)
class SilentPeerTest {
  private static final Duration SHORT = Duration.ofMillis(300);
  private static final Duration PATIENT = Duration.ofSeconds(60);
  private static final Response OK = Response.ok(new byte[0]);

  private final TlsIdentity identity = TlsIdentity.generate();
  private final Network server = HttpNetwork.node(identity, 1);

  /** The server reads nothing while its handler waits for this. */
  private final CompletableFuture<Response> reads = new CompletableFuture<>();

  @AfterEach
  void close() {
    reads.cancel(false);
    server.close();
  }

  private Endpoint listen() {
    Routes routes = new Routes().post("/quick", _ -> OK.now()).get("/jam", _ -> reads.join().now());
    var options = ListenOptions.peers("127.0.0.1:0", identity, 1 << 20, Set.of(identity.pin()));
    return new Endpoint("127.0.0.1:" + server.listen(options, routes).port(), identity.pin());
  }

  /** B1430. */
  @Test
  void aLinkWithLongRoundTripsKeepsItsRequestsThroughSecondsOfSilence() throws Exception {
    Wire full =
        new Wire() {
          @Override
          public void lay(Channel socket, Endpoint to) {}

          @Override
          public Duration roundTrip(Channel socket) {
            return Duration.ofSeconds(2);
          }
        };
    try (Network peer = HttpNetwork.node(identity, 1, full)) {
      Endpoint to = listen();
      Request quick = Request.post("/quick", new byte[1]);
      peer.send(to, quick, PATIENT).get();
      var jam = peer.send(to, Request.get("/jam"), Duration.ofSeconds(6));
      var upload = peer.send(to, quick.withHold(new Heartbeats(_ -> {})), SHORT);
      var fetch = peer.send(to, quick.untilStalled(SHORT), PATIENT);
      assertThrows(ExecutionException.class, jam::get);
      reads.complete(OK);
      assertEquals(200, upload.get().status());
      assertEquals(200, fetch.get().status());
    }
  }

  /** B1500. */
  @Test
  void aPeerThatStopsWithinABodyIsLetGo() throws Exception {
    CompletableFuture<Channel> opened = new CompletableFuture<>();
    Wire dying =
        (socket, _) -> {
          socket.pipeline().addLast(new DeadAfter(100_000));
          opened.complete(socket);
        };
    try (Network peer = HttpNetwork.node(identity, 1, dying)) {
      var _ = peer.send(listen(), Request.post("/quick", new byte[1 << 19]), Duration.ofHours(1));
      assertTrue(
          opened.get().closeFuture().await(PATIENT.toMillis()), "the server still holds its body");
    }
  }

  /** Loses all but the first so many bytes. */
  private static final class DeadAfter extends ChannelOutboundHandlerAdapter {
    private int left;

    DeadAfter(int bytes) {
      left = bytes;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      ByteBuf bytes = (ByteBuf) message;
      int passed = Math.min(left, bytes.readableBytes());
      left -= passed;
      var _ = context.write(bytes.writerIndex(bytes.readerIndex() + passed), promise);
    }
  }
}
