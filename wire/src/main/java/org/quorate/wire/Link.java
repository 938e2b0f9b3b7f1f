package org.quorate.wire;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.HostAndPort;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.SocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One event loop's connection to one server, made again when lost. Confined to that loop. */
final class Link {
  /** Above the largest entry bundle, so that a lying server cannot fill the heap. */
  static final int MAX_RESPONSE_BYTES = 32 << 20;

  /** After a failed attempt to connect, requests fail at once for this long. */
  private static final Duration RECONNECT_PAUSE = Duration.ofMillis(100);

  /** A connection that has been silent for this long is pinged, by the next request. */
  private static final Duration QUIET = Duration.ofSeconds(1);

  /**
   * It is replaced if it stays silent this much longer: TCP's own back-off outlasts a partition.
   */
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(3);

  /** Half of a server's limit on streams, so that no request queues inside the HTTP client. */
  static final int MAX_UNANSWERED = 8192;

  private static final int CONNECT_TIMEOUT_MS = 1500;

  private final Context loop;
  private final HttpClientAgent client;
  private final Endpoint to;
  private @Nullable Future<HttpClientConnection> connection;
  private final AtomicInteger unanswered = new AtomicInteger();
  private long failedAt;
  private long heardAt;
  private boolean pinging;

  Link(Context loop, HttpClientAgent client, Endpoint to) {
    this.loop = loop;
    this.client = client;
    this.to = to;
  }

  static HttpClientAgent client(Vertx vertx, Pin pin, @Nullable TlsIdentity identity) {
    HttpClientOptions options =
        new HttpClientOptions()
            .setProtocolVersion(HttpVersion.HTTP_2)
            .setSsl(true)
            .setUseAlpn(true)
            .setForceSni(true)
            .setVerifyHost(false)
            .setTrustOptions(Tls.trusting(Set.of(pin)))
            .setSslEngineOptions(Tls.engine())
            .setEnabledSecureTransportProtocols(Tls.PROTOCOLS)
            .setConnectTimeout(CONNECT_TIMEOUT_MS)
            .setInitialSettings(new Http2Settings().setInitialWindowSize(Tls.WINDOW_BYTES));
    if (identity != null) {
      options.setKeyCertOptions(KeyCertOptions.wrap(identity.keyManagers()));
    }
    return vertx.createHttpClient(options);
  }

  CompletableFuture<Response> send(Request request, Duration timeout) {
    if (unanswered.get() >= MAX_UNANSWERED) {
      return CompletableFuture.failedFuture(
          new Unreachable(to + ": too many requests are unanswered", true));
    }
    unanswered.incrementAndGet();
    Exchange exchange = new Exchange(request, timeout);
    loop.runOnContext(_ -> exchange.start());
    return exchange.result;
  }

  void close() {
    loop.runOnContext(
        _ -> {
          if (connection != null) {
            connection.onSuccess(HttpClientConnection::close);
          }
        });
  }

  private Future<HttpClientConnection> connected() {
    long now = System.nanoTime();
    if (connection == null || (connection.failed() && now - failedAt > RECONNECT_PAUSE.toNanos())) {
      connection = connect();
    } else if (connection.succeeded() && !pinging && now - heardAt > QUIET.toNanos()) {
      ping(connection);
    }
    return connection;
  }

  private Future<HttpClientConnection> connect() {
    HostAndPort address = Addresses.parse(to.address());
    Future<HttpClientConnection> attempt =
        client.connect(
            new HttpConnectOptions()
                .setServer(SocketAddress.inetSocketAddress(address.port(), address.host()))
                .setHost(Tls.PINNED_NAME)
                .setPort(address.port()));
    attempt.onComplete(
        made -> {
          heardAt = System.nanoTime();
          // The client's option for this applies to pooled connections only.
          made.setWindowSize(2 * Tls.WINDOW_BYTES);
          Outflow.install(made, () -> forget(attempt));
          made.closeHandler(_ -> forget(attempt));
          made.goAwayHandler(_ -> forget(attempt));
        },
        _ -> failedAt = System.nanoTime());
    return attempt;
  }

  @SuppressWarnings("ReferenceEquality")
  private void forget(Future<HttpClientConnection> lost) {
    if (connection == lost) {
      connection = null;
    }
  }

  private void ping(Future<HttpClientConnection> pinged) {
    pinging = true;
    long sentAt = System.nanoTime();
    pinged.result().ping(Buffer.buffer(new byte[8])).onSuccess(_ -> heardAt = System.nanoTime());
    Timers.after(
        loop,
        PING_TIMEOUT,
        () -> {
          pinging = false;
          if (heardAt - sentAt < 0) {
            forget(pinged);
            pinged.result().close();
          }
        });
  }

  private final class Exchange {
    final CompletableFuture<Response> result = new CompletableFuture<>();
    private final Request request;
    private final Duration timeout;
    private final long sentAt = System.nanoTime();
    private boolean ended;
    private Cancel timer = () -> {};
    private @Nullable HttpClientRequest stream;

    Exchange(Request request, Duration timeout) {
      this.request = request;
      this.timeout = timeout;
    }

    void start() {
      Duration left = timeout.minusNanos(System.nanoTime() - sentAt);
      if (result.isDone() || !left.isPositive()) {
        timeOut();
        return;
      }
      timer = Timers.after(loop, left, this::timeOut);
      try {
        connected().onComplete(this::open, this::fail);
      } catch (RuntimeException e) {
        fail(e);
      }
    }

    private void timeOut() {
      fail("no answer in " + timeout.toMillis() + " ms", true);
    }

    /** True the first time only. */
    private boolean end() {
      if (ended) {
        return false;
      }
      ended = true;
      timer.cancel();
      unanswered.decrementAndGet();
      return true;
    }

    private void open(HttpClientConnection open) {
      if (!result.isDone()) {
        RequestOptions options =
            new RequestOptions()
                .setMethod(HttpMethod.valueOf(request.method()))
                .setURI(request.path());
        open.request(options).onComplete(this::write, this::fail);
      }
    }

    private void write(HttpClientRequest opened) {
      stream = opened;
      opened.exceptionHandler(this::fail);
      if (result.isDone()) {
        opened.reset();
        return;
      }
      request.headers().forEach(opened::putHeader);
      opened.response().onComplete(this::read, this::fail);
      if (request.body().length == 0) {
        opened.end();
      } else {
        opened.end(Buffer.buffer(request.body()));
      }
    }

    private void read(HttpClientResponse response) {
      Body body = new Body();
      response.exceptionHandler(this::fail);
      response.handler(
          chunk -> {
            heardAt = System.nanoTime();
            if (body.length() + chunk.length() > MAX_RESPONSE_BYTES) {
              fail("its answer is over " + MAX_RESPONSE_BYTES + " bytes", false);
            } else {
              body.add(chunk);
            }
          });
      response.endHandler(
          _ -> {
            heardAt = System.nanoTime();
            end();
            Map<String, String> headers = new HashMap<>();
            response.headers().forEach((name, value) -> headers.put(name, value));
            String type = headers.getOrDefault("content-type", Response.BINARY);
            result.complete(new Response(response.statusCode(), type, body.bytes(), headers));
          });
    }

    private void fail(Throwable cause) {
      Throwable root = cause;
      while (root.getCause() != null) {
        root = root.getCause();
      }
      fail(root.getMessage() == null ? root.getClass().getSimpleName() : root.getMessage(), false);
    }

    private void fail(String why, boolean timedOut) {
      if (end()) {
        result.completeExceptionally(new Unreachable(to + ": " + why, timedOut));
        if (stream != null) {
          stream.cancel();
        }
      }
    }
  }
}
