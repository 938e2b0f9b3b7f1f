package org.quorate.wire;

import io.vertx.core.http.HttpConnection;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Bounds a listener's connections in number and in idle time. */
final class Connections {
  /** About 50 KB of buffers each. Past this, the least recently used tenth is closed. */
  static final int MAX_CONNECTIONS = 10_000;

  /** A connection must send its first request this soon, however many bytes it trickles. */
  static final Duration FIRST_REQUEST = Duration.ofSeconds(10);

  /** And each later one this soon: long enough to stream the roll over a slow line. */
  static final Duration IDLE = Duration.ofMinutes(10);

  private static final AtomicLong IDS = new AtomicLong();

  private final Map<HttpConnection, State> open = new ConcurrentHashMap<>();

  private static final class State {
    volatile long deadline = System.nanoTime() + FIRST_REQUEST.toNanos();
    @Nullable Caller caller;
  }

  void accept(HttpConnection connection) {
    if (open.size() >= MAX_CONNECTIONS) {
      evict();
    }
    open.put(connection, new State());
    connection.closeHandler(_ -> open.remove(connection));
    connection.exceptionHandler(_ -> {});
    Outflow.install(connection);
  }

  /** Notes a request, on the connection's own loop, and says who sent it. */
  Caller used(HttpConnection connection, boolean mutual) throws SSLPeerUnverifiedException {
    State state = open.get(connection);
    if (state == null) {
      state = new State();
    }
    state.deadline = System.nanoTime() + IDLE.toNanos();
    if (state.caller == null) {
      Pin pin = mutual ? Pin.of(connection.peerCertificates().getFirst().getPublicKey()) : null;
      state.caller = new Caller(IDS.incrementAndGet(), pin);
    }
    return state.caller;
  }

  void closeIdle() {
    long now = System.nanoTime();
    open.forEach(
        (connection, state) -> {
          if (now - state.deadline > 0) {
            close(connection);
          }
        });
  }

  private synchronized void evict() {
    open.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey(), entry.getValue().deadline))
        .sorted(Comparator.comparingLong(Map.Entry::getValue))
        .limit(Math.max(0, open.size() - MAX_CONNECTIONS * 9 / 10))
        .forEach(entry -> close(entry.getKey()));
  }

  private void close(HttpConnection connection) {
    open.remove(connection);
    connection.close();
  }
}
