package org.quorate.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1, for tools and health checks. It answers one request at a time. */
final class Http1Server extends SimpleChannelInboundHandler<HttpObject>
    implements ServerConnection.Protocol {
  private final ServerConnection connection;
  private final Channel channel;
  private @Nullable Stream current;

  /** No request after the current one will be read. A client that pipelines then sends it again. */
  private boolean closing;

  private Http1Server(ServerConnection connection) {
    this.connection = connection;
    this.channel = connection.channel;
  }

  static Http1Server install(ChannelHandlerContext last, ServerConnection connection) {
    Http1Server server = new Http1Server(connection);
    last.pipeline()
        .addBefore(last.name(), null, new Http1Decoder(new Remainder(connection.account::hold)))
        .addBefore(last.name(), null, new HttpResponseEncoder())
        .addBefore(last.name(), null, server);
    return server;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request) {
      begin(request);
    }
    Stream stream = current;
    if (stream == null || stream.arrived) {
      return;
    }
    if (message.decoderResult().isFailure()) {
      closing = true;
      stream.refuse(Response.text(400, "that is not an HTTP request"));
    } else if (message instanceof HttpRequest request && !namesItsHost(request)) {
      closing = true;
      stream.refuse(Response.text(400, "the request needs one Host header"));
    } else if (message instanceof HttpContent chunk) {
      stream.arrived = chunk instanceof LastHttpContent;
      stream.add(chunk.content(), stream.arrived);
      stream.endIfDone();
    }
  }

  private static boolean namesItsHost(HttpRequest request) {
    int hosts = request.headers().getAll(HttpHeaderNames.HOST).size();
    return hosts == 1 || (hosts == 0 && request.protocolVersion().equals(HttpVersion.HTTP_1_0));
  }

  private void begin(HttpRequest request) {
    if (current != null || closing) {
      closing = true;
      channel.config().setAutoRead(false);
      return;
    }
    closing = !HttpUtil.isKeepAlive(request);
    connection.noteShared(request.headers().get(Request.SHARED));
    current = new Stream(request);
    current.expectBody();
    if (HttpUtil.is100ContinueExpected(request)) {
      var _ =
          channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    forEachExchange(Exchange::close);
  }

  @Override
  public void forEachExchange(Consumer<Exchange> action) {
    if (current != null) {
      action.accept(current);
    }
  }

  @Override
  public void goAway() {
    var _ = channel.close();
  }

  @Override
  public void goAwayAfterAnswer() {
    closing = true;
    if (current == null) {
      goAway();
    }
  }

  private final class Stream extends Exchange {
    private final boolean takesChunks;
    boolean arrived;
    private boolean answered;

    Stream(HttpRequest request) {
      super(
          Http1Server.this.connection,
          request.method().name(),
          request.uri(),
          request.headers()::get);
      takesChunks = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    }

    @Override
    void writeHead(Response response, long length) {
      HttpResponse head =
          new DefaultHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
      connection.exchanges().headers(response, head.headers()::add);
      if (length != UNKNOWN_LENGTH) {
        HttpUtil.setContentLength(head, length);
      } else if (takesChunks) {
        HttpUtil.setTransferEncodingChunked(head, true);
      } else {
        closing = true;
      }
      closing |= response.closes() && connection.isOneMembers();
      HttpUtil.setKeepAlive(head, !closing);
      var _ = channel.write(head);
    }

    @Override
    ChannelFuture writeBody(ByteBuf piece, boolean last) {
      if (!last) {
        return channel.write(new DefaultHttpContent(piece));
      }
      return channel
          .write(new DefaultLastHttpContent(piece))
          .addListener(
              _ -> {
                answered = true;
                endIfDone();
              });
    }

    void endIfDone() {
      if (answered && closing) {
        goAway();
      } else if (answered && arrived) {
        close();
        current = null;
      }
    }

    @Override
    void reset() {
      EventLoops.cut(channel);
    }
  }
}
