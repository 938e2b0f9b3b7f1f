package org.quorate.authority.issuing;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.quorate.authority.line.Attendance;
import org.quorate.base.Futures;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;

/**
 * Has a server connect to its own public address, as a new member would. A proxy that keeps its old
 * connections and takes no new ones shows in nothing else.
 */
public final class OwnPortCheck implements Runnable {
  /** How often to run it, from one thread. */
  public static final Duration EVERY = Duration.ofSeconds(1);

  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration UNTIL_REACHED_EVERY = Duration.ofSeconds(10);

  private final VotingHours hours;
  private final BooleanSupplier connects;
  private final Runnable missedSomeone;

  /** Some networks never let a machine reach its own public address, and that shows nothing. */
  private boolean wasReached;

  private Instant nextTry = Instant.MIN;

  OwnPortCheck(VotingHours hours, BooleanSupplier connects, Runnable missedSomeone) {
    this.hours = hours;
    this.connects = connects;
    this.missedSomeone = missedSomeone;
  }

  static boolean connects(Endpoint server) {
    try (Network stranger = HttpNetwork.client(1)) {
      var reply = stranger.send(server, Request.get("/health"), PATIENCE);
      Futures.awaitAll(List.of(reply), PATIENCE);
      return Futures.answer(reply).isPresent();
    } catch (IOException interrupted) {
      return false;
    }
  }

  @Override
  public void run() {
    Instant now = hours.now();
    boolean isDue =
        wasReached
            ? now.isAfter(hours.closes().minusMillis(Attendance.LOOKS_BACK))
            : !now.isBefore(nextTry);
    if (!isDue || !now.isBefore(hours.closes())) {
      return;
    }
    nextTry = now.plus(UNTIL_REACHED_EVERY);
    if (connects.getAsBoolean()) {
      wasReached = true;
    } else if (wasReached) {
      missedSomeone.run();
    }
  }
}
