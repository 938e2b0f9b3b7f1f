package org.quorate.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One accepted connection, from its TLS hello to its close. Confined to its event loop. */
final class ServerConnection {
  /** A connection must send its first request this soon, however many bytes it trickles. */
  static final Duration FIRST_REQUEST = Duration.ofSeconds(10);

  /** A peer's connection, or one that is waiting for an answer, may be silent for this long. */
  static final Duration LONGEST_SILENCE = Duration.ofMinutes(10);

  /** A reader must take another piece of a large answer this soon. */
  static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  /** After it is told to leave, a client has this long to read that and close. */
  private static final Duration LEAVING = Duration.ofSeconds(1);

  /** Chromium's hello is under 2 KiB, with its ML-KEM key. */
  private static final int MAX_HELLO_BYTES = 16 << 10;

  private static final AtomicLong IDS = new AtomicLong();

  /** The version of HTTP that a connection speaks. */
  interface Protocol {
    void forEachExchange(Consumer<Exchange> action);

    /** Says that no more requests will be taken, in a way that lets the client send them again. */
    void goAway();

    /** As {@link #goAway}, but lets the answer that is under way end first. */
    default void goAwayAfterAnswer() {
      goAway();
    }
  }

  final Channel channel;
  final Connections.Account account;
  private final PortLoop port;
  private Caller caller = Caller.NONE;
  private @Nullable Protocol protocol;
  private boolean peer;
  private boolean used;
  private boolean leaving;
  private boolean flushing;
  private boolean shared;

  /** The request whose end closes the connection, if it is the only one at the next flush. */
  private @Nullable Exchange last;

  private long activeAt = System.nanoTime();
  private long wroteAt;

  // Exchanges that are open, that are still arriving, and whose answer goes out in pieces.
  int open;
  int arriving;
  private int streaming;

  ServerConnection(PortLoop port, Channel channel) {
    this.port = port;
    this.channel = channel;
    account = port.exchanges.connections.open(channel);
    channel.pipeline().addLast(new Hello(), new Established());
  }

  Exchanges exchanges() {
    return port.exchanges;
  }

  boolean hasJustResumed() {
    return port.hasJustResumed();
  }

  Caller caller() {
    return caller;
  }

  boolean isPeer() {
    return peer;
  }

  /** Takes a request's header {@code shared}. */
  void noteShared(@Nullable CharSequence value) {
    shared |= value != null && "1".contentEquals(value);
  }

  /** False for a booth's connection and for a node's, which stay open for what comes next. */
  boolean isOneMembers() {
    return !shared && caller.pin() == null;
  }

  /**
   * Closes a lone member's connection after that request. It decides at the flush, by when any
   * requests that came in the same packet have been read.
   */
  void dismissAfter(Exchange exchange) {
    if (isOneMembers()) {
      last = exchange;
      flushSoon();
    }
  }

  int maxBodyBytes() {
    ListenOptions options = port.exchanges.options;
    return peer && options.peers() == null
        ? Math.max(options.maxBodyBytes(), ListenOptions.PEER_BODY_BYTES)
        : options.maxBodyBytes();
  }

  /** Notes a request, or the end of an answer. */
  void touch() {
    used = true;
    activeAt = System.nanoTime();
    if (!peer) {
      port.used(this);
    }
  }

  void streaming(int change) {
    if (streaming == 0) {
      wroteAt = System.nanoTime();
    }
    streaming += change;
  }

  void wrotePiece() {
    touch();
    wroteAt = activeAt;
  }

  /** The writes of one turn of the loop share a TLS record and a system call. */
  void flushSoon() {
    if (!flushing) {
      flushing = true;
      EventLoops.run(channel.eventLoop(), this::flush);
    }
  }

  private void flush() {
    flushing = false;
    if (last != null && open == (last.isClosed() ? 0 : 1) && !leaving && protocol != null) {
      leaving = true;
      protocol.goAwayAfterAnswer();
    }
    last = null;
    channel.flush();
  }

  /** Applies the time limits. A stranger with nothing under way may stay for {@code idleNanos}. */
  void sweep(long now, long idleNanos) {
    long silent = now - activeAt;
    if (arriving > 0 && protocol != null) {
      protocol.forEachExchange(exchange -> exchange.expire(now));
    }
    if ((leaving && open == 0)
        ? silent > LEAVING.toNanos()
        : (!used && silent > FIRST_REQUEST.toNanos())
            || silent > LONGEST_SILENCE.toNanos()
            || (streaming > 0 && now - wroteAt > WRITE_TIMEOUT.toNanos())) {
      close();
    } else if (!leaving && !peer && used && open == 0 && silent > idleNanos && protocol != null) {
      leaving = true;
      activeAt = now;
      protocol.goAway();
    }
  }

  void close() {
    if (protocol != null && !leaving) {
      leaving = true;
      protocol.goAway();
    }
    EventLoops.cut(channel);
  }

  /** Reads the client's hello, and waits for its turn before any cryptography is done. */
  private final class Hello extends AbstractSniHandler<Boolean> {
    Hello() {
      super(MAX_HELLO_BYTES, 0);
    }

    @Override
    protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable String name) {
      return port.handshakes(name).enter(channel);
    }

    @Override
    protected void onLookupComplete(
        ChannelHandlerContext context, @Nullable String name, Future<Boolean> admitted) {
      if (Boolean.TRUE.equals(admitted.getNow()) && channel.isActive()) {
        SslHandler tls = port.keys.forName(name).newHandler(context.alloc());
        tls.setHandshakeTimeoutMillis(0);
        context.pipeline().replace(this, null, tls);
      } else {
        EventLoops.cut(channel);
      }
    }
  }

  /** Starts HTTP once TLS is up, and ends the connection at any failure that comes this far. */
  private final class Established extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
        throws SSLException {
      if (event instanceof SslHandshakeCompletionEvent done && done.isSuccess()) {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        identify(tls.engine());
        protocol =
            ApplicationProtocolNames.HTTP_2.equals(tls.applicationProtocol())
                ? Http2Server.install(context, ServerConnection.this)
                : Http1Server.install(context, ServerConnection.this);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      EventLoops.cut(channel);
    }
  }

  private void identify(SSLEngine tls) throws SSLException {
    Pin pin =
        tls.getNeedClientAuth()
            ? Pin.of(tls.getSession().getPeerCertificates()[0].getPublicKey())
            : null;
    caller = new Caller(IDS.incrementAndGet(), pin);
    ListenOptions options = port.exchanges.options;
    if (pin != null && (options.peers() != null || options.knownPeers().contains(pin))) {
      peer = true;
      used = true;
      port.isPeer(this);
    }
  }
}
