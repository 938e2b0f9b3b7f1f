package org.quorate.lab.crowd;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.quorate.net.admission.Seats;
import org.quorate.net.admission.WaitingLine;

/** A port behind the new front door: members wait in its line before their handshakes. */
final class SeatedPort extends Port {
  private static final int LOOK_EVERY = 5;
  private static final int SPARE_PLACES = 64;
  private static final int SPARE_SEATS_PER_CORE = 64;

  /** Her kernel has tried for 31 s by then. */
  private static final int MOST_RESENDS = 5;

  /** {@code take} gets the task that starts her loan's time. */
  private record Turn(Consumer<Runnable> take, Runnable refuse) {}

  final Seats seats;

  /** How many callers have had to wait. */
  long keptWaiting;

  private final WaitingLine<Turn> line;
  private final Map<Connection, Runnable> leave = new HashMap<>();
  private boolean looking;

  SeatedPort(Crowd crowd, Processor machine, Consumer<HeldCall> handler) {
    super(crowd, machine, handler);
    seats = new Seats(SPARE_SEATS_PER_CORE, machine.cores);
    line = new WaitingLine<>(seats, limit / 2);
  }

  int waitMs() {
    return mayAccept() ? line.waitMs(crowd.now()) : WaitingLine.LONGEST;
  }

  long longestWait() {
    return line.longestWait(crowd.now());
  }

  @Override
  boolean mayAccept() {
    return line.room() - onTheirWay > Math.min(SPARE_PLACES, limit / 16);
  }

  @Override
  boolean isStillDialled(Connection connection) {
    return connection.resends <= MOST_RESENDS;
  }

  @Override
  void accept(Connection connection) {
    Consumer<Runnable> take =
        begun -> {
          leave.remove(connection);
          shakeHands(connection, begun);
        };
    Runnable place = join(connection.voter, connection.goesFirst, take, () -> shed(connection));
    if (!connection.admitted && !connection.closedByServer) {
      leave.put(connection, place);
    }
  }

  @Override
  void forget(Connection connection) {
    Runnable place = leave.remove(connection);
    if (place != null) {
      place.run();
    }
  }

  /** Gives the task by which she leaves the line. Each member has a network of her own. */
  Runnable join(CrowdMember voter, boolean hasCast, Consumer<Runnable> take, Runnable refuse) {
    line.trust(voter.member, crowd.now());
    var place = line.join(new Turn(take, refuse), voter.member, hasCast, crowd.now());
    advance();
    keptWaiting += line.size() > 0 ? 1 : 0;
    return () -> line.leave(place, crowd.now());
  }

  private void advance() {
    for (WaitingLine.Waiter<Turn> next; (next = line.next(crowd.now())) != null; ) {
      WaitingLine.Waiter<Turn> seated = next;
      seated.who.take.accept(() -> seats.begun(seated, crowd.now()));
    }
    line.trim(crowd.now()).forEach(out -> out.who.refuse.run());
    if (!looking && line.size() > 0) {
      looking = true;
      crowd.time.after(LOOK_EVERY, () -> loops.run(0, this::look));
    }
  }

  private void look() {
    looking = false;
    advance();
  }
}
