package org.quorate.lab.crowd;

import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.quorate.boardclient.posting.HeartbeatSchedule;
import org.quorate.net.HandshakeLimit;

/** A port behind the old front door: the newest hello goes first, within a share of the CPU. */
final class GatedPort extends Port {
  private static final int LARGE = 5_000;
  private static final int PERIOD = 10;
  private static final int LONGEST_WAIT = 3_000;
  private static final int HELLOS_PER_LOOP = 16;

  final HeartbeatSchedule held = new HeartbeatSchedule();
  private final HandshakeLimit handshakes;

  /** The oldest first. */
  private final LinkedHashSet<Connection> knocking = new LinkedHashSet<>();

  private double credit;
  private boolean earning;

  GatedPort(Crowd crowd, Processor machine, Consumer<HeldCall> handler, HandshakeLimit handshakes) {
    super(crowd, machine, handler);
    this.handshakes = handshakes;
    credit = saved();
  }

  @Override
  boolean mayAccept() {
    return onTheirWay + knocking.size() < HELLOS_PER_LOOP * machine.cores
        || crowd.has(Variant.ACCEPTS_ALL)
        || crowd.has(Variant.PAYS_FOR_EVERY_HANDSHAKE);
  }

  @Override
  void forget(Connection connection) {
    knocking.remove(connection);
  }

  @Override
  boolean isStillDialled(Connection connection) {
    return connection.awaited != null;
  }

  @Override
  void handled(HeldCall call) {
    if (call.beaten != null) {
      held.addBeaten(call, call.beaten, crowd.now());
    } else if (!call.answered) {
      held.add(call, crowd.now());
    }
  }

  @Override
  void accept(Connection connection) {
    if (connection.abandoned || crowd.now() - connection.knockedAt > LONGEST_WAIT) {
      shed(connection);
      return;
    }
    knocking.add(connection);
    if (knocking.size() > limit - open + Math.min(limit, LARGE) / 16) {
      shed(knocking.getFirst());
    }
    takeTurns();
  }

  private void takeTurns() {
    boolean unlimited = crowd.has(Variant.PAYS_FOR_EVERY_HANDSHAKE);
    while (!knocking.isEmpty()
        && (unlimited || (credit > 0 && handshakes.takeTurn().getAsBoolean()))) {
      Connection connection = knocking.removeLast();
      if (open >= limit) {
        shed(connection);
        continue;
      }
      credit -= Costs.HANDSHAKE;
      shakeHands(connection, () -> {});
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
    takeTurns();
  }

  private double saved() {
    return PERIOD * 1_000.0 * machine.cores;
  }
}
