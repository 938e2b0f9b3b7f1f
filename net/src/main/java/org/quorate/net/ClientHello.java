package org.quorate.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Reads a client's TLS hello, and waits for its turn before any cryptography is done. */
final class ClientHello extends AbstractSniHandler<Boolean> {
  /** Chromium's hello is under 2 KiB, with its ML-KEM key. */
  private static final int MAX_HELLO_BYTES = 16 << 10;

  static final LongAdder STARTED = new LongAdder();
  static final LongAdder SHED = new LongAdder();

  private final Channel channel;
  private final ServerConnection connection;
  private final PortLoop port;
  private final Promise<Boolean> admitted;
  private @Nullable HelloTurn turn;
  private int received;

  ClientHello(PortLoop port, ServerConnection connection) {
    super(MAX_HELLO_BYTES, 0);
    this.port = port;
    this.connection = connection;
    channel = connection.channel;
    admitted = port.loop.newPromise();
  }

  /** It reads on while it waits, so that it sees a client leave. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    received += ((ByteBuf) bytes).readableBytes();
    super.channelRead(context, bytes);
    if (received > 2 * MAX_HELLO_BYTES) {
      EventLoops.cut(channel);
    }
  }

  @Override
  protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable String asked) {
    String name = Tls.withoutLabel(asked);
    // Netty offers a refused hello once more as its connection closes.
    if (turn != null || !channel.isActive()) {
      admitted.trySuccess(false);
    } else {
      turn = new HelloTurn(port, connection, this);
      turn.join(port.door, name);
    }
    return admitted;
  }

  /** Its turn has come. The server's half of the handshake is done before this returns. */
  void start() {
    STARTED.increment();
    admitted.trySuccess(true);
  }

  void shed() {
    if (admitted.trySuccess(false)) {
      SHED.increment();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    if (turn != null) {
      turn.leave();
      shed();
    }
    super.channelInactive(context);
  }

  @Override
  protected void onLookupComplete(
      ChannelHandlerContext context, @Nullable String name, Future<Boolean> outcome) {
    SslHandler tls =
        Boolean.TRUE.equals(outcome.getNow()) ? connection.accept(name, context.alloc()) : null;
    if (tls != null) {
      tls.setHandshakeTimeoutMillis(0);
      context
          .pipeline()
          .addFirst(QuietClose.INSTANCE, new FirstFlush(connection, tls))
          .replace(this, null, tls);
    } else {
      EventLoops.cut(channel);
    }
  }

  /** Puts the server's settings in one packet with its first answer, if that comes soon. */
  private static final class FirstFlush extends ChannelDuplexHandler {
    private static final Duration SETTINGS_WAIT = Duration.ofMillis(200);

    private final ServerConnection connection;
    private final SslHandler tls;
    private boolean reading;
    private @Nullable Cancel withholding;

    FirstFlush(ServerConnection connection, SslHandler tls) {
      this.connection = connection;
      this.tls = tls;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      reading = true;
      context.fireChannelRead(bytes);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      // A failed handshake's alert must go out before the close.
      if (!reading || !tls.handshakeFuture().isSuccess()) {
        send(context);
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.fireChannelReadComplete();
      reading = false;
      if (withholding == null && connection.awaitsHandler()) {
        withholding =
            EventLoops.after(context.channel().eventLoop(), SETTINGS_WAIT, () -> send(context));
      } else {
        send(context);
      }
    }

    private void send(ChannelHandlerContext context) {
      if (withholding != null) {
        withholding.cancel();
      }
      context.flush();
      if (tls.handshakeFuture().isSuccess() && !context.isRemoved()) {
        context.pipeline().remove(this);
      }
    }
  }
}
