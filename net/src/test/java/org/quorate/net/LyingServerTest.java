package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A server chooses neither how much its caller holds, nor how long that waits. */
@Timeout(120)
class LyingServerTest {
  private static final Duration FOR_EVER = Duration.ofHours(1);

  // In bytes, as docs/spec/transport.md promises.
  private static final int USUAL_ANSWER = 512 << 10;
  private static final int MOST_UNFINISHED = 64 << 20;

  private interface Lie {
    void answer(Http2Codec codec, ChannelHandlerContext context, int stream);
  }

  private final TlsIdentity identity = TlsIdentity.generate();
  private final SslContext tls = Tls.server(identity.certified(), null);
  private final EventLoops loops = new EventLoops("liar", 1);
  private final Network node = HttpNetwork.node(TlsIdentity.generate(), 1);

  @AfterEach
  void close() {
    node.close();
    EventLoops.await(loops.shutDown());
    ReferenceCountUtil.release(tls);
  }

  /** Another process of the same organisation. */
  private Endpoint liar(Lie lie) {
    Http2FrameAdapter answering =
        new Http2FrameAdapter() {
          @Override
          public void onHeadersRead(
              ChannelHandlerContext context,
              int stream,
              Http2Headers headers,
              int dependency,
              short weight,
              boolean exclusive,
              int padding,
              boolean last) {
            Http2Codec codec = (Http2Codec) context.handler();
            Http2Headers ok = new DefaultHttp2Headers().status("200");
            var _ =
                codec.encoder().writeHeaders(context, stream, ok, 0, false, context.newPromise());
            lie.answer(codec, context, stream);
          }
        };
    Channel socket =
        new ServerBootstrap()
            .group(loops.all().getFirst())
            .channelFactory(EventLoops::newServerSocket)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            tls.newHandler(channel.alloc()),
                            Http2Codec.ofServer(answering, true, false, new Remainder(_ -> {})));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    int port = ((InetSocketAddress) socket.localAddress()).getPort();
    return new Endpoint("127.0.0.1:" + port, identity.pin());
  }

  private static Lie sending(int bytes, boolean last) {
    byte[] body = new byte[bytes];
    return (codec, context, stream) -> {
      var _ =
          codec
              .encoder()
              .writeData(
                  context, stream, Unpooled.wrappedBuffer(body), 0, last, context.newPromise());
      codec.flush(context);
    };
  }

  private static String failure(CompletableFuture<Response> call) {
    return assertThrows(ExecutionException.class, () -> call.get(30, TimeUnit.SECONDS))
        .getCause()
        .getMessage();
  }

  @Test
  void anAnswerFailsAsSoonAsItPassesTheUsualLength() {
    Request get = Request.get("/");
    assertEquals(200, node.send(liar(sending(USUAL_ANSWER, true)), get, FOR_EVER).join().status());
    String why = failure(node.send(liar(sending(USUAL_ANSWER + 1, false)), get, FOR_EVER));
    assertTrue(why.contains("over " + USUAL_ANSWER), why);
  }

  @Test
  void oneOrganisationsUnfinishedAnswersAreBoundedInAllAndFreedAfterwards() throws Exception {
    int each = 250_000;
    Semaphore ended = new Semaphore(0);
    List<CompletableFuture<Response>> calls = new ArrayList<>();
    for (int process = 0; process < 8; process++) {
      Endpoint to = liar(sending(each, false));
      for (int i = 0; i < 50; i++) {
        calls.add(node.send(to, Request.get("/"), FOR_EVER));
        var _ = calls.getLast().whenComplete((_, _) -> ended.release());
      }
    }
    assertTrue(
        ended.tryAcquire(calls.size() - MOST_UNFINISHED / each, 30, TimeUnit.SECONDS),
        "it holds all that the liar sends");
    calls.forEach(call -> call.cancel(false));
    assertEquals(
        200, node.send(liar(sending(each, true)), Request.get("/"), FOR_EVER).join().status());
  }

  @Test
  void aTrickleDoesNotProlongAWatchedRequest() {
    Lie piece = sending(4 << 10, false);
    Endpoint to =
        liar(
            (codec, context, stream) -> {
              var _ =
                  context
                      .executor()
                      .scheduleAtFixedRate(
                          () -> piece.answer(codec, context, stream),
                          0,
                          700,
                          TimeUnit.MILLISECONDS);
            });
    String why =
        failure(node.send(to, Request.get("/").untilStalled(FOR_EVER), Duration.ofSeconds(2)));
    assertTrue(why.contains("no answer in"), why);
  }
}
