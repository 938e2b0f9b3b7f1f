package org.quorate.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Reads a client's TLS hello, and waits for its turn before any cryptography is done. */
final class ClientHello extends AbstractSniHandler<Boolean> implements HandshakeQueue.Hello {
  /** Chromium's hello is under 2 KiB, with its ML-KEM key. */
  private static final int MAX_HELLO_BYTES = 16 << 10;

  static final LongAdder STARTED = new LongAdder();
  static final LongAdder SHED = new LongAdder();

  private final Channel channel;
  private final ServerConnection connection;
  private final PortLoop port;
  private final Promise<Boolean> admitted;
  private @Nullable HelloTurn turn;
  private @Nullable HandshakeQueue queue;
  private boolean node;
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
    if (queue != null || turn != null || !channel.isActive()) {
      admitted.trySuccess(false);
    } else if (port.door != null) {
      turn = new HelloTurn(port, connection, this);
      turn.join(port.door, name);
    } else {
      node = Tls.PEER_NAME.equals(name);
      queue = port.handshakes(connection, node);
      queue.enter(this);
    }
    return admitted;
  }

  /** Its turn has come. The server's half of the handshake is done before this returns. */
  void start() {
    STARTED.increment();
    admitted.trySuccess(true);
  }

  @Override
  public void shakeHands() {
    if (channel.isActive() && (node || port.admit(connection, PortLoop.Stage.BUSY))) {
      start();
    } else {
      shed();
    }
  }

  @Override
  public long waitedInKernel() {
    return channel instanceof EpollSocketChannel socket
        ? TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv())
        : 0;
  }

  @Override
  public void shed() {
    if (admitted.trySuccess(false)) {
      SHED.increment();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    if (turn != null) {
      turn.leave();
      shed();
    } else if (queue != null) {
      queue.forget(this);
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
      context.pipeline().addFirst(new Meter(connection, queue, tls)).replace(this, null, tls);
    } else {
      EventLoops.cut(channel);
    }
  }

  /**
   * Charges the rest of the handshake, which is most of it if the client needs a second hello. It
   * also puts the server's settings in one packet with its first answer, if that comes soon.
   */
  private static final class Meter extends ChannelDuplexHandler {
    private static final Duration SETTINGS_WAIT = Duration.ofMillis(200);

    private final ServerConnection connection;
    private final @Nullable HandshakeQueue queue;
    private final SslHandler tls;
    private boolean reading;
    private @Nullable Cancel withholding;

    Meter(ServerConnection connection, @Nullable HandshakeQueue queue, SslHandler tls) {
      this.connection = connection;
      this.queue = queue;
      this.tls = tls;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      reading = true;
      if (queue == null || tls.handshakeFuture().isDone()) {
        context.fireChannelRead(bytes);
      } else {
        long before = HandshakeQueue.threadCpu();
        context.fireChannelRead(bytes);
        queue.spentSince(before);
      }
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
