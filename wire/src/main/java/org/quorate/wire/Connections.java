package org.quorate.wire;

import io.vertx.core.http.HttpConnection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Bounds a listener's connections in number, in idle time and in the memory that they hold. */
final class Connections {
  /** About 50 KB of buffers each. Past this, the least recently used tenth is closed. */
  static final int MAX_CONNECTIONS = 10_000;

  /**
   * For all that waits on clients: unfinished requests and answers not yet taken. Past this, a
   * tenth is freed by cutting the connections that have kept the server waiting longest. A client
   * that keeps up owes nothing most of the time, however busy it is.
   */
  static final long MAX_HELD_BYTES = 192 << 20;

  /** A connection must send its first request this soon, however many bytes it trickles. */
  static final Duration FIRST_REQUEST = Duration.ofSeconds(10);

  /** And each later one this soon: long enough to stream the roll over a slow line. */
  static final Duration IDLE = Duration.ofMinutes(10);

  private static final AtomicLong IDS = new AtomicLong();

  private final Map<HttpConnection, Account> open = new ConcurrentHashMap<>();
  private final AtomicLong heldByAll = new AtomicLong();

  /** One connection's part of the bounds. */
  final class Account {
    private final HttpConnection connection;
    private volatile long deadline = System.nanoTime() + FIRST_REQUEST.toNanos();
    private volatile long held;
    private volatile long heldSince;
    private volatile boolean closed;
    private @Nullable Caller caller;

    private Account(HttpConnection connection) {
      this.connection = connection;
    }

    /** Notes a request, on the connection's own loop, and says who sent it. */
    Caller used(boolean mutual) throws SSLPeerUnverifiedException {
      deadline = System.nanoTime() + IDLE.toNanos();
      if (caller == null) {
        Pin pin = mutual ? Pin.of(connection.peerCertificates().getFirst().getPublicKey()) : null;
        caller = new Caller(IDS.incrementAndGet(), pin);
      }
      return caller;
    }

    /** Counts memory that only the client can free. This may cut any connection, this one too. */
    void hold(long bytes) {
      if (add(bytes) > MAX_HELD_BYTES) {
        cutStalled();
      }
    }

    void release(long bytes) {
      add(-bytes);
    }

    long held() {
      return held;
    }

    boolean closed() {
      return closed;
    }

    private synchronized long add(long bytes) {
      if (closed) {
        return 0;
      }
      if (held == 0) {
        heldSince = System.nanoTime();
      }
      held = held + bytes;
      return heldByAll.addAndGet(bytes);
    }

    private synchronized void forget() {
      add(-held);
      closed = true;
      open.remove(connection);
    }

    private void close() {
      boolean stalled = held > 0;
      forget();
      if (stalled) {
        Outflow.cut(connection);
      } else {
        connection.close();
      }
    }
  }

  void accept(HttpConnection connection) {
    if (open.size() >= MAX_CONNECTIONS) {
      closeOldest(
          open.values().stream(),
          account -> account.deadline,
          () -> open.size() > MAX_CONNECTIONS * 9 / 10);
    }
    Account account = new Account(connection);
    open.put(connection, account);
    connection.closeHandler(_ -> account.forget());
    Outflow.install(connection, () -> {});
  }

  /** Null once the connection is being closed. */
  @Nullable Account of(HttpConnection connection) {
    return open.get(connection);
  }

  void closeIdle() {
    long now = System.nanoTime();
    open.values().stream().filter(account -> now - account.deadline > 0).forEach(Account::close);
  }

  private void cutStalled() {
    closeOldest(
        open.values().stream().filter(account -> account.held > 0),
        account -> account.heldSince,
        () -> heldByAll.get() > MAX_HELD_BYTES * 9 / 10);
  }

  /** Each time is read once, since other loops change them during the sort. */
  private synchronized void closeOldest(
      Stream<Account> accounts, ToLongFunction<Account> time, BooleanSupplier tooMuch) {
    accounts
        .map(account -> Map.entry(account, time.applyAsLong(account)))
        .sorted(Map.Entry.comparingByValue())
        .takeWhile(_ -> tooMuch.getAsBoolean())
        .forEach(entry -> entry.getKey().close());
  }
}
