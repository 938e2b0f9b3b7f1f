package org.quorate.wire;

import io.netty.util.NetUtil;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.HostAndPort;
import io.vertx.core.net.SocketAddress;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A bound port, served by every event loop of a network. */
final class HttpListener implements Listener {
  /** A booth keeps one stream per waiting voter on each connection. */
  private static final int MAX_STREAMS = 16_384;

  /** Vert.x gives all servers that name the same key the same free port. */
  private static final AtomicInteger FREE_PORT_KEYS = new AtomicInteger();

  private final List<HttpServer> servers = new ArrayList<>();
  private final Connections connections = new Connections();
  private volatile Cancel sweep = () -> {};

  private HttpListener() {}

  static Listener bind(Vertx vertx, List<Context> loops, ListenOptions options, Handler handler) {
    HttpListener listener = new HttpListener();
    HttpServerOptions settings = settings(vertx, options);
    SocketAddress local = local(Addresses.parse(options.address()));
    Exchanges exchanges = new Exchanges(options, handler, listener.connections);
    for (Context loop : loops) {
      CompletableFuture<HttpServer> bound = new CompletableFuture<>();
      loop.runOnContext(
          _ ->
              vertx
                  .createHttpServer(settings)
                  .connectionHandler(listener.connections::accept)
                  .exceptionHandler(_ -> {})
                  .requestHandler(request -> exchanges.serve(loop, request))
                  .listen(local)
                  .onComplete(bound::complete, bound::completeExceptionally));
      try {
        listener.servers.add(bound.join());
      } catch (CompletionException e) {
        listener.close();
        throw new IllegalStateException(
            "cannot listen on " + options.address() + ": " + Futures.cause(e).getMessage(), e);
      }
    }
    listener.sweep(loops.getFirst());
    return listener;
  }

  private static HttpServerOptions settings(Vertx vertx, ListenOptions options) {
    HttpServerOptions settings =
        new HttpServerOptions()
            .setAcceptBacklog(4096)
            .setSsl(true)
            .setUseAlpn(true)
            .setSni(options.publicCertificate() != null)
            .setKeyCertOptions(Tls.serverKeys(vertx, options))
            .setSslEngineOptions(Tls.engine())
            .setEnabledSecureTransportProtocols(Tls.PROTOCOLS)
            .setInitialSettings(
                new Http2Settings()
                    .setMaxConcurrentStreams(MAX_STREAMS)
                    .setInitialWindowSize(Tls.WINDOW_BYTES))
            .setHttp2ConnectionWindowSize(2 * Tls.WINDOW_BYTES)
            // A booth cancels all its voters' streams when this server has been paused.
            .setHttp2RstFloodMaxRstFramePerWindow(MAX_STREAMS)
            .setHttp2RstFloodWindowDuration(1)
            .setHttp2RstFloodWindowDurationTimeUnit(TimeUnit.SECONDS);
    if (options.peers() != null) {
      settings.setClientAuth(ClientAuth.REQUIRED).setTrustOptions(Tls.trusting(options.peers()));
    }
    return settings;
  }

  private static SocketAddress local(HostAndPort address) {
    String host = isLoopback(address.host()) ? address.host() : "0.0.0.0";
    return address.port() == 0
        ? SocketAddress.sharedRandomPort(FREE_PORT_KEYS.incrementAndGet(), host)
        : SocketAddress.inetSocketAddress(address.port(), host);
  }

  private static boolean isLoopback(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
  }

  private void sweep(Context loop) {
    connections.closeIdle();
    sweep = Timers.after(loop, Duration.ofSeconds(1), () -> sweep(loop));
  }

  @Override
  public int port() {
    return servers.getFirst().actualPort();
  }

  @Override
  public void close() {
    sweep.cancel();
    var closed = Future.join(servers.stream().map(HttpServer::close).toList()).otherwiseEmpty();
    if (!Context.isOnEventLoopThread()) {
      closed
          .toCompletionStage()
          .toCompletableFuture()
          .completeOnTimeout(null, 5, TimeUnit.SECONDS)
          .join();
    }
  }
}
