package org.quorate.lab.crowd;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.crowd.Counts.Count;
import org.quorate.voter.visit.Answer;

/** A model of a process's public port: its kernel's queue, its sockets and its requests. */
final class Port {
  private static final int MOST_KEPT_FREE = 192;
  private static final int LEAST_BACKLOG = 256;
  private static final int BACKLOG_PER_LOOP = 64;
  private static final int ACCEPT_PAUSE = 5;

  /** Her kernel has tried for 31 s by then. */
  private static final int MOST_RESENDS = 5;

  /** When her kernel first tries again, if the server's has no room. The gaps double. */
  private static final long RESEND = 1_000;

  final Processor machine;
  final Processor.Strand loops;
  final PortLine line;
  long shed;

  private final Crowd crowd;
  private final Consumer<HeldCall> handler;
  final int limit;
  private final Processor.Strand acceptor;
  private final Queue<Connection> backlog = new ArrayDeque<>();

  /** Each has the oldest first. */
  private final LinkedHashSet<Connection> idle = new LinkedHashSet<>();

  private final LinkedHashSet<Connection> all = new LinkedHashSet<>();
  int open;

  /** Accepted, and not yet read. */
  int onTheirWay;

  private boolean accepting;

  Port(Crowd crowd, Processor machine, Consumer<HeldCall> handler) {
    this.crowd = crowd;
    this.machine = machine;
    this.handler = handler;
    limit = crowd.setting.sockets;
    loops = machine.strand(machine.cores);
    acceptor = machine.strand(1);
    line = new PortLine(crowd, this);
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
      backlog.add(connection);
      acceptNext();
    } else {
      crowd.counts.add(Count.DROPPED, 1);
      crowd.time.after(RESEND << connection.resends++, () -> knockAgain(connection));
    }
  }

  private void knockAgain(Connection connection) {
    if (connection.resends > MOST_RESENDS) {
      all.remove(connection);
      connection.voter.lost(connection, false);
    } else {
      knock(connection);
    }
  }

  private void acceptNext() {
    if (accepting || backlog.isEmpty()) {
      return;
    }
    accepting = true;
    if (!line.mayAccept()) {
      crowd.time.after(ACCEPT_PAUSE, this::resume);
      return;
    }
    acceptor.run(
        Costs.ACCEPT / 2,
        () -> {
          Connection connection = backlog.remove();
          onTheirWay++;
          loops.run(
              Costs.ACCEPT / 2,
              () -> {
                onTheirWay--;
                connection.accepted = true;
                line.accept(connection);
              });
          resume();
        });
  }

  private void resume() {
    accepting = false;
    acceptNext();
  }

  /** Pays for her handshake, and then runs {@code done}. */
  void shakeHands(Connection connection, Runnable done) {
    open++;
    connection.admitted = true;
    crowd.counts.add(Count.HANDSHAKES, 1);
    loops.run(
        Costs.HANDSHAKE,
        () -> {
          done.run();
          send(() -> connection.voter.connected(connection));
        });
    if (open >= limit - keptFree() && !idle.isEmpty()) {
      cut(idle.getFirst(), true);
    }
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
          }
        });
  }

  /** She has closed her end. */
  void hangUp(Connection connection) {
    if (connection.accepted) {
      loops.run(0, () -> close(connection));
    }
  }

  void answer(HeldCall call, Answer answer, boolean thenClose) {
    if (call.answered || call.left) {
      return;
    }
    call.answered = true;
    call.freeSeat.run();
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

  /** Sends her a short message ahead of the answer. */
  void ack(HeldCall call, Runnable arrival) {
    crowd.counts.add(Count.ACKS, 1);
    loops.run(Costs.BEAT, () -> send(() -> call.voter().ifAwaited(call, arrival)));
  }

  /** The process ends, and the kernel resets its connections. */
  void kill() {
    machine.dead = true;
    List.copyOf(all).forEach(connection -> cut(connection, false));
  }

  void shed(Connection connection) {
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
    line.forget(connection);
    loops.run(Costs.CLOSE, () -> {});
    lose(connection.serving);
  }

  private void lose(@Nullable HeldCall call) {
    if (call != null && !call.isOver() && !machine.dead) {
      call.left = true;
      call.freeSeat.run();
      call.onLeave.run();
    }
  }

  void send(Runnable arrival) {
    crowd.time.after(crowd.setting.voterDelay + machine.lag, arrival);
  }
}
