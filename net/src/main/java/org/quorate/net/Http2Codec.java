package org.quorate.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Netty's HTTP/2 state machine with this project's settings, and no channel or queue per stream.
 */
final class Http2Codec extends Http2ConnectionHandler {
  /** A booth keeps one stream per waiting voter on each connection. */
  static final int MAX_STREAMS = 16_384;

  /**
   * Acks and resets that may wait for a socket that is full, before its connection is closed. The
   * other end can provoke them without reading any, and they are in no other bound.
   */
  private static final int SERVER_CONTROL_FRAMES = 128;

  /** More, since a client also resets each request that it gives up. */
  private static final int CLIENT_CONTROL_FRAMES = 1024;

  /** A server's setting that asks a peer's process to use one connection to this port. */
  static final char ONE_CONNECTION = 0xf0f1;

  /** Why the connection failed, if it has. */
  @Nullable Throwable failure;

  /** When any bytes last came. */
  long heardAt = System.nanoTime();

  final FlushIfWritten flushes = new FlushIfWritten();

  private Remainder remainder = new Remainder(_ -> {});

  private Http2Codec(
      Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
    super(decoder, encoder, settings, true, false);
  }

  static Http2Codec ofClient(Http2FrameListener listener) {
    return new Builder().create(false, listener, 0, new Http2Settings().pushEnabled(false));
  }

  /**
   * A booth cancels all its voters' streams when this server has been paused, so a stranger may
   * reset that many a second. A peer may reset any number.
   */
  static Http2Codec ofServer(
      Http2FrameListener listener, boolean toPeer, boolean oneConnection, Remainder remainder) {
    Http2Settings own = new Http2Settings().maxConcurrentStreams(MAX_STREAMS);
    if (oneConnection) {
      own.put(ONE_CONNECTION, Long.valueOf(1));
    }
    Http2Codec codec = new Builder().create(true, listener, toPeer ? 0 : MAX_STREAMS, own);
    codec.remainder = remainder;
    return codec;
  }

  /** What is attached to the open streams under that key. */
  <T> List<T> attached(Http2Connection.PropertyKey key) {
    List<T> all = new ArrayList<>();
    try {
      connection()
          .forEachActiveStream(
              stream -> {
                T value = stream.getProperty(key);
                if (value != null) {
                  all.add(value);
                }
                return true;
              });
    } catch (Http2Exception e) {
      throw new AssertionError("only the visitor could throw it", e);
    }
    return all;
  }

  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2Codec, Builder> {
    Http2Codec create(
        boolean server, Http2FrameListener listener, int resetsPerSecond, Http2Settings own) {
      Http2Connection connection = new DefaultHttp2Connection(server);
      connection
          .remote()
          .flowController(
              new DefaultHttp2RemoteFlowController(
                  connection, new UniformStreamByteDistributor(connection)));
      Http2Settings settings = Http2Settings.defaultSettings().initialWindowSize(Tls.WINDOW_BYTES);
      settings.putAll(own);
      return connection(connection)
          .initialSettings(settings)
          .frameListener(listener)
          .gracefulShutdownTimeoutMillis(0)
          .decoderEnforceMaxRstFramesPerWindow(resetsPerSecond, 1)
          .encoderEnforceMaxRstFramesPerWindow(resetsPerSecond, 1)
          .encoderEnforceMaxQueuedControlFrames(
              server ? SERVER_CONTROL_FRAMES : CLIENT_CONTROL_FRAMES)
          .build();
    }

    @Override
    protected Http2Codec build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new Http2Codec(decoder, encoder, settings);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    context.pipeline().addBefore(context.name(), "flush", flushes);
    super.handlerAdded(context);
    connection()
        .local()
        .flowController()
        .incrementWindowSize(connection().connectionStream(), 2 * Tls.WINDOW_BYTES);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    heardAt = System.nanoTime();
    remainder.giveBack(earlier -> super.channelRead(context, earlier));
    super.channelRead(context, bytes);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    remainder.takeFrom(internalBuffer(), empty -> super.channelRead(context, empty));
    super.channelReadComplete(context);
  }

  /**
   * The first failure ends the connection. Thousands of writes may fail after it, and cost nothing.
   */
  @Override
  protected void onConnectionError(
      ChannelHandlerContext context,
      boolean outbound,
      Throwable cause,
      @Nullable Http2Exception error) {
    if (failure == null) {
      failure = cause;
      if (!outbound && error != null) {
        super.onConnectionError(context, false, cause, error);
      }
      EventLoops.run(context.channel().eventLoop(), () -> EventLoops.cut(context.channel()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    onError(context, false, cause);
  }
}
