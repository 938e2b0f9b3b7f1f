package org.quorate.wire;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.UnpooledHttpClientConnection;
import io.vertx.core.net.impl.ConnectionBase;

/**
 * Keeps a connection's writes moving. Left alone, Vert.x and Netty strand HTTP/2 streams once a
 * connection has been full, and take seconds to end one that fails while it is full.
 */
final class Outflow extends ChannelDuplexHandler {
  private static final int MAX_WRITES_PER_FLUSH = 256;

  private final Http2RemoteFlowController flow;
  private boolean waking;

  private Outflow(Http2RemoteFlowController flow) {
    this.flow = flow;
  }

  /**
   * Call once for a new connection. It also makes the writes of one event-loop turn share a TLS
   * record and a system call.
   *
   * @param failed runs, perhaps many times, when the connection has failed
   */
  static void install(HttpConnection connection, Runnable failed) {
    ChannelHandlerContext http = context(connection);
    connection.exceptionHandler(
        _ -> {
          closeStreams(http);
          failed.run();
        });
    if (http.isRemoved()) {
      return;
    }
    http.pipeline()
        .addBefore(http.name(), null, new FlushConsolidationHandler(MAX_WRITES_PER_FLUSH, true));
    if (http.handler() instanceof Http2ConnectionHandler codec) {
      http.pipeline().addBefore(http.name(), null, new Outflow(codec.encoder().flowController()));
    }
  }

  /** Closes at once and drops what is unsent, where a polite close would wait for the reader. */
  @SuppressWarnings("FutureReturnValueIgnored")
  static void cut(HttpConnection connection) {
    ChannelHandlerContext lowest = context(connection).pipeline().firstContext();
    if (lowest != null) {
      lowest.close();
    }
  }

  /**
   * Vert.x tells every open stream of every failed write. With thousands of each, that would stop
   * the event loop for seconds, so the first failure ends them all.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  private static void closeStreams(ChannelHandlerContext http) {
    if (http.handler() instanceof Http2ConnectionHandler codec) {
      codec.connection().close(http.newPromise());
    }
  }

  private static ChannelHandlerContext context(HttpConnection connection) {
    Object inner =
        connection instanceof UnpooledHttpClientConnection outer ? outer.unwrap() : connection;
    return ((ConnectionBase) inner).channelHandlerContext();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (!context.channel().isActive()) {
      // Closing a stream may write and flush. Let those fail only after all streams are closed.
      context.executor().execute(() -> context.writeAndFlush(message, promise));
      return;
    }
    context.write(message, promise);
    // Headers are flushed only with their body, which waits for room. Enough of them would fill
    // the connection by themselves, for good.
    if (!context.channel().isWritable()) {
      wakeSoon(context);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      context.flush();
    } else {
      wakeSoon(context);
    }
  }

  /**
   * The TLS layer reports late that the connection is full. If there is room again by then, flow
   * control sees no change, and never wakes the streams that found it full in between.
   */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.fireChannelWritabilityChanged();
    if (context.channel().isWritable()) {
      wakeSoon(context);
    }
  }

  /** Never at once: a stream woken in the middle of another's frame would write into it. */
  private void wakeSoon(ChannelHandlerContext context) {
    if (!waking) {
      waking = true;
      context.executor().execute(() -> wake(context));
    }
  }

  private void wake(ChannelHandlerContext context) {
    waking = false;
    context.flush();
    if (!context.channel().isWritable()) {
      return;
    }
    try {
      // Setting the window to what it is makes flow control look at every stream afresh.
      flow.initialWindowSize(flow.initialWindowSize());
    } catch (Http2Exception e) {
      context.fireExceptionCaught(e);
    }
  }
}
