package org.quorate.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The connections of one port that one event loop serves. Confined to that loop. */
final class PortLoop {
  /** Sooner than routers forget a connection, so that none is lost without a word. */
  static final Duration IDLE = Duration.ofSeconds(20);

  /** The wait falls to this as the connections near their limit. Sessions do not depend on them. */
  private static final Duration LEAST_IDLE = Duration.ofMillis(500);

  private static final Duration SWEEP_EVERY = Duration.ofMillis(250);

  /** A sweep that is this late shows a pause of the process. */
  private static final Duration STALL = Duration.ofSeconds(1);

  /** How many of the least recently used connections are searched for an idle one to close. */
  private static final int SEARCHED = 32;

  final EventLoop loop;
  final Exchanges exchanges;
  final ServerKeys keys;
  private final ConnectionLimit limit;
  private final HandshakeQueue ofStrangers;
  private final HandshakeQueue ofNodes;

  /** Least recently used first. */
  private final LinkedHashSet<ServerConnection> strangers = new LinkedHashSet<>();

  private final Set<ServerConnection> peers = new HashSet<>();
  private boolean sweeping;
  private long sweepDue;
  private long resumedAt = System.nanoTime() - STALL.toNanos();
  private boolean closed;

  PortLoop(EventLoop loop, Exchanges exchanges, ServerKeys keys, ConnectionLimit limit) {
    this.loop = loop;
    this.exchanges = exchanges;
    this.keys = keys;
    this.limit = limit;
    ofStrangers = new HandshakeQueue(loop, exchanges.options.crowded());
    ofNodes = new HandshakeQueue(loop, () -> false);
  }

  /** Takes a new socket that the limit has counted. */
  void adopt(Channel channel) {
    if (!loop.register(channel).isSuccess() || closed) {
      limit.closed();
      var _ = channel.close();
      return;
    }
    if (limit.fill() > 1 && !strangers.isEmpty()) {
      strangers.stream()
          .limit(SEARCHED)
          .filter(connection -> connection.open == 0)
          .findFirst()
          .orElse(strangers.getFirst())
          .close();
    }
    ServerConnection connection = new ServerConnection(this, channel);
    strangers.add(connection);
    channel.closeFuture().addListener(_ -> forget(connection));
    sweepLater();
  }

  /** Nodes have a queue of their own, so that a crowd of members does not keep them apart. */
  HandshakeQueue handshakes(@Nullable String serverName) {
    return Tls.PEER_NAME.equals(serverName) ? ofNodes : ofStrangers;
  }

  void used(ServerConnection connection) {
    if (strangers.contains(connection)) {
      strangers.addLast(connection);
    }
  }

  void isPeer(ServerConnection connection) {
    if (strangers.remove(connection)) {
      limit.closed();
      peers.add(connection);
    }
  }

  private void forget(ServerConnection connection) {
    connection.account.forget();
    peers.remove(connection);
    if (strangers.remove(connection)) {
      limit.closed();
    }
  }

  private List<ServerConnection> all() {
    List<ServerConnection> all = new ArrayList<>(strangers);
    all.addAll(peers);
    return all;
  }

  private void sweepLater() {
    if (!sweeping && !(strangers.isEmpty() && peers.isEmpty())) {
      sweeping = true;
      sweepDue = System.nanoTime() + SWEEP_EVERY.toNanos();
      EventLoops.after(loop, SWEEP_EVERY, this::sweep);
    }
  }

  /** Whether this loop has just stood still, so that what it reads now may be long out of date. */
  boolean hasJustResumed() {
    long now = System.nanoTime();
    if (sweeping && now - sweepDue > STALL.toNanos()) {
      resumedAt = now;
    }
    return now - resumedAt < SWEEP_EVERY.toNanos();
  }

  private void sweep() {
    var _ = hasJustResumed();
    sweeping = false;
    sweepLater();
    long now = System.nanoTime();
    long idle = idleNanos(limit.fill());
    all().forEach(connection -> connection.sweep(now, idle));
  }

  /** All of {@link #IDLE} until half the limit is used, and the least from nine tenths. */
  static long idleNanos(double fill) {
    long nanos = (long) (IDLE.toNanos() * (0.9 - fill) / 0.4);
    return Math.clamp(nanos, LEAST_IDLE.toNanos(), IDLE.toNanos());
  }

  void close() {
    closed = true;
    ofStrangers.close();
    ofNodes.close();
    all().forEach(ServerConnection::close);
  }
}
