package org.quorate.lab.crowd;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.quorate.net.admission.Seats;
import org.quorate.net.admission.WaitingLine;

/** The product's line and seats at one port. Members wait in it before their handshakes. */
final class PortLine {
  private static final int LOOK_EVERY = 5;
  private static final int SPARE_PLACES = 64;
  private static final int SPARE_SEATS_PER_CORE = 64;

  /** {@code take} gets the task that starts her loan's time. */
  private record Turn(Consumer<Runnable> take, Runnable refuse) {}

  final Seats seats;

  /** How many callers have had to wait. */
  long keptWaiting;

  private final Crowd crowd;
  private final Port port;
  private final WaitingLine<Turn> line;
  private final Map<Connection, Runnable> leave = new HashMap<>();
  private boolean looking;

  PortLine(Crowd crowd, Port port) {
    this.crowd = crowd;
    this.port = port;
    seats = new Seats(SPARE_SEATS_PER_CORE, port.machine.cores);
    line = new WaitingLine<>(seats, port.limit / 2);
  }

  int waitMs() {
    return mayAccept() ? line.waitMs(crowd.now()) : WaitingLine.LONGEST;
  }

  boolean hasFewCallers() {
    return line.hasFewCallers(crowd.now());
  }

  long longestWait() {
    return line.longestWait(crowd.now());
  }

  boolean mayAccept() {
    return line.room() - port.onTheirWay > Math.min(SPARE_PLACES, port.limit / 16);
  }

  /** The port has read her hello. */
  void accept(Connection connection) {
    if (crowd.has(Variant.PAYS_FOR_EVERY_HANDSHAKE)) {
      port.shakeHands(connection, () -> {});
      return;
    }
    Consumer<Runnable> take =
        begun -> {
          leave.remove(connection);
          port.shakeHands(connection, begun);
        };
    var place = enter(connection.voter, connection.goesFirst, take, () -> port.shed(connection));
    if (line.passesUnseated(place, crowd.now())) {
      connection.hasSeat = false;
      connection.wentAhead = true;
      seat(place);
    } else if (!connection.admitted && !connection.closedByServer) {
      leave.put(connection, () -> line.hangUp(place, crowd.now()));
    }
  }

  void forget(Connection connection) {
    Runnable place = leave.remove(connection);
    if (place != null) {
      place.run();
    }
  }

  /** Gives the task by which she leaves the line. Each member has a network of her own. */
  Runnable join(CrowdMember voter, boolean hasCast, Consumer<Runnable> take, Runnable refuse) {
    var place = enter(voter, hasCast, take, refuse);
    return () -> line.hangUp(place, crowd.now());
  }

  private WaitingLine.Waiter<Turn> enter(
      CrowdMember voter, boolean hasCast, Consumer<Runnable> take, Runnable refuse) {
    line.trust(voter.member, crowd.now());
    var place = line.join(new Turn(take, refuse), voter.member, hasCast, crowd.now());
    advance();
    keptWaiting += line.size() > 0 ? 1 : 0;
    return place;
  }

  private void seat(WaitingLine.Waiter<Turn> waiter) {
    waiter.who.take.accept(() -> seats.begun(waiter, crowd.now()));
  }

  private void advance() {
    for (WaitingLine.Waiter<Turn> next; (next = line.next(crowd.now())) != null; ) {
      seat(next);
    }
    line.trim(crowd.now()).forEach(out -> out.who.refuse.run());
    if (!looking && line.size() > 0) {
      looking = true;
      crowd.time.after(LOOK_EVERY, () -> port.loops.run(0, this::look));
    }
  }

  private void look() {
    looking = false;
    advance();
  }
}
