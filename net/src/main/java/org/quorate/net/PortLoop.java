package org.quorate.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;

/** The connections of one port that one event loop serves. Confined to that loop. */
final class PortLoop {
  /** Long enough to read a ballot paper, and sooner than routers forget a connection. */
  private static final Duration IDLE = Duration.ofMinutes(3);

  private static final Duration SWEEP_EVERY = Duration.ofMillis(250);

  /** A sweep that is this late shows a pause of the process. */
  private static final Duration STALL = Duration.ofSeconds(1);

  /** Where a connection is in its life, which decides what may close it to make room. */
  enum Stage {
    /** No handshake has been paid for. */
    NEW,
    /** It has asked as a node does, and has not proved its key yet. */
    NEW_NODE,
    /** A stranger's, in a line for its handshake. */
    WAITING,
    /** A stranger's, with its handshake or a request under way. */
    BUSY,
    IDLE,
    PEER,
    /** Closed, or on its way to another loop. */
    GONE
  }

  final EventLoop loop;
  final Exchanges exchanges;
  final ServerKeys keys;
  final Door door;

  private final ConnectionLimit limit;

  /** Those at each stage, in the order in which they came to it. */
  private final Map<Stage, SequencedSet<ServerConnection>> stages = new EnumMap<>(Stage.class);

  private int count;
  private boolean sweeping;
  private long sweepDue;
  private long resumedAt = System.nanoTime() - STALL.toNanos();
  private boolean closed;

  PortLoop(EventLoop loop, Exchanges exchanges, ServerKeys keys, Door door, ConnectionLimit limit) {
    this.door = door;
    this.loop = loop;
    this.exchanges = exchanges;
    this.keys = keys;
    this.limit = limit;
    for (Stage stage : Stage.values()) {
      stages.put(stage, new LinkedHashSet<>());
    }
  }

  private SequencedSet<ServerConnection> at(Stage stage) {
    return Objects.requireNonNull(stages.get(stage));
  }

  /** Takes a socket that the limit counts as new. A known peer's goes on to {@code forPeers}. */
  void adopt(Channel channel, PortLoop forPeers) {
    if (!loop.register(channel).isSuccess() || closed) {
      limit.countNew(-1);
      var _ = channel.close();
      return;
    }
    if (limit.hasTooManyNew()) {
      // Anyone can ask as a node does, but real nodes are few.
      closeOldest(at(Stage.NEW_NODE).size() > at(Stage.NEW).size() ? Stage.NEW_NODE : Stage.NEW);
    }
    move(new ServerConnection(this, forPeers, channel), Stage.NEW);
    limit.countNew(-1);
  }

  /** Takes a peer's connection from another loop. */
  void adoptPeer(ServerConnection connection) {
    move(connection, Stage.PEER);
    if (closed) {
      connection.close();
    }
  }

  /** Gives a stranger a place, an idle one's if need be. False if there is none. */
  boolean admit(ServerConnection connection, Stage as) {
    if (limit.isNearlyFull()) {
      closeOldest(Stage.IDLE);
    }
    if (limit.open() >= limit.most()) {
      return false;
    }
    move(connection, as);
    return true;
  }

  private void closeOldest(Stage stage) {
    if (!at(stage).isEmpty()) {
      ServerConnection oldest = at(stage).getFirst();
      move(oldest, Stage.GONE);
      oldest.close();
    }
  }

  void move(ServerConnection connection, Stage to) {
    Stage from = connection.stage;
    if (from == to) {
      return;
    }
    connection.stage = to;
    if (from != Stage.GONE) {
      at(from).remove(connection);
      count--;
    }
    if (to != Stage.GONE) {
      at(to).add(connection);
      count++;
      sweepLater();
    }
    limit.countNew(oneIfNew(to) - oneIfNew(from));
    limit.countOpen(oneIfStranger(to) - oneIfStranger(from));
  }

  private static int oneIfNew(Stage stage) {
    return stage == Stage.NEW || stage == Stage.NEW_NODE ? 1 : 0;
  }

  private static int oneIfStranger(Stage stage) {
    return stage == Stage.WAITING || stage == Stage.BUSY || stage == Stage.IDLE ? 1 : 0;
  }

  private List<ServerConnection> allAt(Stage... some) {
    List<ServerConnection> all = new ArrayList<>();
    for (Stage stage : some) {
      all.addAll(at(stage));
    }
    return all;
  }

  private void sweepLater() {
    if (!sweeping && count > 0) {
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

  /** Of the idle ones, who are most, it looks at the oldest only. */
  private void sweep() {
    var _ = hasJustResumed();
    sweeping = false;
    sweepLater();
    long now = System.nanoTime();
    allAt(Stage.NEW, Stage.NEW_NODE, Stage.BUSY, Stage.PEER).forEach(each -> each.sweep(now));
    SequencedSet<ServerConnection> idle = at(Stage.IDLE);
    while (!idle.isEmpty() && limit.isNearlyFull()) {
      closeOldest(Stage.IDLE);
    }
    while (!idle.isEmpty() && idle.getFirst().silence(now) > IDLE.toNanos()) {
      idle.getFirst().dismiss();
    }
  }

  void close() {
    closed = true;
    allAt(Stage.values()).forEach(ServerConnection::close);
  }
}
