package org.quorate.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The server's side of an HTTP/2 connection: each stream is an {@link Exchange}. */
final class Http2Server extends Http2EventAdapter implements ServerConnection.Protocol {
  private static final int HEAD_BYTES = 512;
  private static final Duration PING_EVERY = Duration.ofSeconds(1);

  private final ServerConnection connection;
  private final Http2Codec codec;
  private final Http2Connection.PropertyKey key;
  private final ChannelHandlerContext context;
  private @Nullable OneWay oneWay;
  private long pingedAt = System.nanoTime();

  private Http2Server(ChannelHandlerContext last, ServerConnection connection) {
    this.connection = connection;
    codec =
        Http2Codec.ofServer(
            this,
            connection.isPeer(),
            connection.isOneOfTooMany(),
            new Remainder(connection.account::hold));
    key = codec.connection().newKey();
    codec.connection().addListener(this);
    context = last.pipeline().addBefore(last.name(), "h2", codec).context(codec);
  }

  static Http2Server install(ChannelHandlerContext last, ServerConnection connection) {
    return new Http2Server(last, connection);
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext unused,
      int id,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean last)
      throws Http2Exception {
    Http2Stream stream = codec.connection().stream(id);
    Exchange exchange = stream.getProperty(key);
    if (exchange == null) {
      if (headers.method() == null || headers.path() == null) {
        throw Http2Exception.streamError(id, Http2Error.PROTOCOL_ERROR, "no method or no path");
      }
      connection.noteShared(headers.get(Request.SHARED));
      exchange = new Stream(id, headers);
      stream.setProperty(key, exchange);
      if (!last) {
        exchange.expectBody();
      }
    }
    if (last) {
      exchange.dispatch();
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext unused, int id, ByteBuf data, int padding, boolean last) {
    int consumed = data.readableBytes() + padding;
    Exchange exchange = codec.connection().stream(id).getProperty(key);
    if (exchange != null) {
      exchange.add(data, last);
    }
    if (!last && connection.isPeer()) {
      showLife();
    }
    return consumed;
  }

  /** A peer's own ping may wait long behind its bodies, and it would take this end for dead. */
  private void showLife() {
    long now = System.nanoTime();
    if (now - pingedAt > PING_EVERY.toNanos() && context.channel().isWritable()) {
      pingedAt = now;
      var _ = codec.encoder().writePing(context, false, 0, context.newPromise());
      connection.flushSoon();
    }
  }

  @Override
  public void onUnknownFrame(
      ChannelHandlerContext unused, byte type, int id, Http2Flags flags, ByteBuf payload) {
    if (type == OneWay.FRAME_TYPE && connection.isPeer()) {
      if (oneWay == null) {
        oneWay = new OneWay(connection);
      }
      oneWay.read(payload, flags);
    }
  }

  /** A browser keeps its socket after it has given up a request. */
  @Override
  public void onRstStreamRead(ChannelHandlerContext unused, int id, long error) {
    Exchange exchange = codec.connection().stream(id).getProperty(key);
    if (exchange != null) {
      connection.dismissAfter(exchange);
    }
  }

  @Override
  public void onStreamClosed(Http2Stream stream) {
    Exchange exchange = stream.getProperty(key);
    if (exchange != null) {
      exchange.close();
    }
  }

  @Override
  public void forEachExchange(Consumer<Exchange> action) {
    codec.<Exchange>attached(key).forEach(action);
  }

  @Override
  public boolean isPeerSilentSince(long time) {
    return connection.isPeer() && codec.heardAt - time < 0;
  }

  @Override
  public void goAway() {
    int last = codec.connection().remote().lastStreamCreated();
    var _ =
        codec.goAway(
            context, last, Http2Error.NO_ERROR.code(), Unpooled.EMPTY_BUFFER, context.newPromise());
    codec.flush(context);
  }

  private final class Stream extends Exchange {
    private final int id;

    Stream(int id, Http2Headers headers) {
      super(
          Http2Server.this.connection,
          headers.method().toString(),
          headers.path().toString(),
          headers::get);
      this.id = id;
    }

    @Override
    void writeHead(Response response, long length) {
      Http2Headers headers = new DefaultHttp2Headers(false, 2);
      headers.status(HttpResponseStatus.valueOf(response.status()).codeAsText());
      connection.exchanges().headers(response, headers::add);
      if (length > Exchanges.SMALL_BYTES) {
        headers.addLong(HttpHeaderNames.CONTENT_LENGTH, length);
      }
      // A reset drops the body, but not a head that waits for the socket.
      connection.account.hold(HEAD_BYTES);
      codec
          .encoder()
          .writeHeaders(context, id, headers, 0, false, context.newPromise())
          .addListener(_ -> connection.account.release(HEAD_BYTES));
    }

    @Override
    ChannelFuture writeBody(ByteBuf piece, boolean last) {
      return codec.encoder().writeData(context, id, piece, 0, last, context.newPromise());
    }

    @Override
    void reset() {
      if (!isClosed()) {
        var _ = codec.resetStream(context, id, Http2Error.CANCEL.code(), context.newPromise());
        connection.flushSoon();
      }
    }
  }
}
