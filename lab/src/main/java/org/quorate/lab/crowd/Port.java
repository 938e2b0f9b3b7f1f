package org.quorate.lab.crowd;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.client.member.Answer;
import org.quorate.client.member.Held;
import org.quorate.lab.crowd.Counts.Count;
import org.quorate.net.HandshakeLimit;
import org.quorate.protocol.line.Beat;

/** A model of a process's public port: the transport's rules for handshakes and for sockets. */
final class Port {

  private static final int MOST_KEPT_FREE = 192;
  private static final int LARGE = 5_000;
  private static final int PERIOD = 10;
  private static final int LONGEST_WAIT = 3_000;
  private static final int LEAST_BACKLOG = 256;
  private static final int BACKLOG_PER_LOOP = 64;
  private static final int HELLOS_PER_LOOP = 16;
  private static final int ACCEPT_PAUSE = 5;

  /** When her kernel first tries again, if the server's has no room. The gaps double. */
  private static final long RESEND = 1_000;

  final Processor machine;
  final Processor.Strand loops;
  final Held held = new Held();
  long shed;

  private final Crowd crowd;
  private final Consumer<HeldCall> handler;
  private final HandshakeLimit handshakes;
  private final int limit;
  private final Processor.Strand acceptor;
  private final Queue<Connection> backlog = new ArrayDeque<>();

  /** Each has the oldest first. */
  private final LinkedHashSet<Connection> knocking = new LinkedHashSet<>();

  private final LinkedHashSet<Connection> idle = new LinkedHashSet<>();
  private final LinkedHashSet<Connection> all = new LinkedHashSet<>();
  private int open;
  private int onTheirWay;
  private double credit;
  private boolean earning;
  private boolean accepting;

  Port(Crowd crowd, Processor machine, Consumer<HeldCall> handler, HandshakeLimit handshakes) {
    this.crowd = crowd;
    this.machine = machine;
    this.handler = handler;
    this.handshakes = handshakes;
    limit = crowd.setting.sockets;
    loops = machine.strand(machine.cores);
    acceptor = machine.strand(1);
    credit = saved();
  }

  boolean isShort() {
    return open >= limit - 2 * keptFree();
  }

  private double keptFree() {
    return Math.min(limit / 20.0, MOST_KEPT_FREE);
  }

  /** Her hello has reached the kernel. */
  void knock(Connection connection) {
    if (machine.dead) {
      connection.voter.lost(connection, false);
      return;
    }
    all.add(connection);
    if (backlog.size() < Math.max(LEAST_BACKLOG, BACKLOG_PER_LOOP * machine.cores)) {
      connection.knockedAt = crowd.now();
      backlog.add(connection);
      acceptNext();
    } else {
      crowd.counts.add(Count.DROPPED, 1);
      crowd.time.after(RESEND << connection.resends++, () -> knockAgain(connection));
    }
  }

  private void knockAgain(Connection connection) {
    if (connection.awaited == null) {
      all.remove(connection);
    } else {
      knock(connection);
    }
  }

  private void acceptNext() {
    if (accepting || backlog.isEmpty()) {
      return;
    }
    accepting = true;
    if (onTheirWay + knocking.size() >= HELLOS_PER_LOOP * machine.cores && isPaced()) {
      crowd.time.after(ACCEPT_PAUSE, this::resume);
      return;
    }
    acceptor.run(
        Costs.ACCEPT / 2,
        () -> {
          Connection connection = backlog.remove();
          onTheirWay++;
          loops.run(Costs.ACCEPT / 2, () -> accept(connection));
          resume();
        });
  }

  private void resume() {
    accepting = false;
    acceptNext();
  }

  private boolean isPaced() {
    return !crowd.has(Variant.ACCEPTS_ALL) && !crowd.has(Variant.PAYS_FOR_EVERY_HANDSHAKE);
  }

  void request(HeldCall call) {
    Connection connection = call.connection;
    idle.remove(connection);
    loops.run(
        Costs.REQUEST / 2,
        () -> {
          if (!connection.closedByServer) {
            connection.serving = call;
            handler.accept(call);
            if (call.beaten != null) {
              held.addBeaten(call, call.beaten, crowd.now());
            } else if (!call.answered) {
              held.add(call, crowd.now());
            }
          }
        });
  }

  /** She has left a request, and keeps its connection. */
  void reset(HeldCall call) {
    loops.run(0, () -> lose(call));
  }

  /** She has closed her end. */
  void hangUp(Connection connection) {
    if (connection.accepted) {
      loops.run(0, () -> close(connection));
    } else {
      connection.abandoned = true;
    }
  }

  void answer(HeldCall call, Answer answer, boolean thenClose) {
    if (call.answered || call.left) {
      return;
    }
    call.answered = true;
    Connection connection = call.connection;
    loops.run(
        Costs.REQUEST / 2,
        () -> {
          connection.serving = null;
          send(() -> connection.voter.landed(call, answer, thenClose));
          if (thenClose) {
            close(connection);
          } else if (!connection.closedByServer) {
            idle.add(connection);
          }
        });
  }

  void beat(HeldCall call, Beat beat) {
    crowd.counts.add(Count.BEATS, 1);
    loops.run(Costs.BEAT, () -> send(() -> call.voter().heard(call, beat)));
  }

  void vouch(HeldCall call, Set<Integer> authorities) {
    crowd.counts.add(Count.BEATS, 1);
    loops.run(Costs.BEAT, () -> send(() -> call.voter().vouched(call, authorities)));
  }

  /** The process ends, and the kernel resets its connections. */
  void kill() {
    machine.dead = true;
    List.copyOf(all).forEach(connection -> cut(connection, false));
  }

  private void accept(Connection connection) {
    onTheirWay--;
    connection.accepted = true;
    if (connection.abandoned || crowd.now() - connection.knockedAt > LONGEST_WAIT) {
      shed(connection);
      return;
    }
    knocking.add(connection);
    if (knocking.size() > limit - open + Math.min(limit, LARGE) / 16) {
      shed(knocking.getFirst());
    }
    shakeHands();
  }

  private void shakeHands() {
    boolean unlimited = crowd.has(Variant.PAYS_FOR_EVERY_HANDSHAKE);
    while (!knocking.isEmpty()
        && (unlimited || (credit > 0 && handshakes.takeTurn().getAsBoolean()))) {
      Connection connection = knocking.removeLast();
      if (open >= limit) {
        shed(connection);
        continue;
      }
      credit -= Costs.HANDSHAKE;
      open++;
      connection.admitted = true;
      crowd.counts.add(Count.HANDSHAKES, 1);
      loops.run(Costs.HANDSHAKE, () -> send(() -> connection.voter.connected(connection)));
      if (open >= limit - keptFree() && !idle.isEmpty()) {
        cut(idle.getFirst(), true);
      }
    }
    if (!earning && (credit < saved() / 2 || !knocking.isEmpty())) {
      earning = true;
      crowd.time.after(PERIOD, () -> loops.run(0, this::earn));
    }
  }

  private void earn() {
    earning = false;
    double share = handshakes.share();
    credit = Math.min(saved(), credit + share * PERIOD * machine.cores * machine.pace());
    while (!knocking.isEmpty() && crowd.now() - knocking.getFirst().knockedAt > LONGEST_WAIT) {
      shed(knocking.getFirst());
    }
    shakeHands();
  }

  private double saved() {
    return PERIOD * 1_000.0 * machine.cores;
  }

  private void shed(Connection connection) {
    crowd.counts.add(Count.SHED, 1);
    shed++;
    cut(connection, false);
  }

  private void cut(Connection connection, boolean politely) {
    close(connection);
    send(() -> connection.voter.lost(connection, politely));
  }

  private void close(Connection connection) {
    if (connection.closedByServer) {
      return;
    }
    connection.closedByServer = true;
    open -= connection.admitted ? 1 : 0;
    all.remove(connection);
    idle.remove(connection);
    knocking.remove(connection);
    loops.run(Costs.CLOSE, () -> {});
    lose(connection.serving);
  }

  private void lose(@Nullable HeldCall call) {
    if (call != null && !call.isOver() && !machine.dead) {
      call.left = true;
      call.onLeave.run();
    }
  }

  private void send(Runnable arrival) {
    crowd.time.after(crowd.setting.voterDelay + machine.lag, arrival);
  }
}
