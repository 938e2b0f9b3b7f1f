package org.quorate.authority.issuing;

import static org.quorate.protocol.line.CastingLimits.LONGEST_CONNECTION_GAP;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.quorate.base.Futures;
import org.quorate.boardclient.health.UnfinishedStatus;
import org.quorate.net.Response;

/**
 * Follows each member from her open to her receipt, so that the officer can wait for her. One who
 * is reviewing counts too, since a server does not always learn that she has pressed Cast.
 * Thread-safe.
 */
final class UnfinishedMembers {
  /** How long her device may take between an answer and her next request. */
  private static final int BETWEEN_STEPS = 3_000;

  private static final class Way {
    final long since;
    int requests;
    long dueBy;

    Way(long since) {
      this.since = since;
    }

    boolean isOver(long now) {
      return requests == 0 && now >= dueBy;
    }
  }

  private final LongSupplier uptime;

  /** By member, oldest first. */
  private final Map<Integer, Way> ways = new LinkedHashMap<>();

  /** Stands for all who could not connect, and have yet to try again. */
  private Way unseen;

  private long turnedAway;

  /** The server starts now, so nobody could connect before. */
  UnfinishedMembers(LongSupplier uptime) {
    this.uptime = uptime;
    unseen = new Way(uptime.getAsLong() - LONGEST_CONNECTION_GAP);
    unseen.dueBy = uptime.getAsLong() + LONGEST_CONNECTION_GAP;
  }

  /** The server holds a step of her session. */
  void step(int member, HeldRequest request) {
    follow(member, request, BETWEEN_STEPS);
  }

  void post(int member, HeldRequest request) {
    follow(member, request, 0);
    Futures.then(
        request.reply,
        (reply, _) -> {
          if (reply != null && reply.status() == 200) {
            finish(member);
          }
        });
  }

  /** Her ballot is logged, so no close can refuse her, whatever else is asked in her name. */
  private synchronized void finish(int member) {
    ways.remove(member);
  }

  /**
   * Call it every second or so.
   *
   * @param turnedAwaySoFar counts connections that got no greeting. Some end so at any time
   * @param isFull whether those may be members for whom it had no room
   * @param silent how many authorities she may try in vain first
   */
  synchronized void tidy(long turnedAwaySoFar, boolean isFull, int silent) {
    long now = uptime.getAsLong();
    ways.values().removeIf(way -> way.isOver(now));
    if (isFull && turnedAwaySoFar > turnedAway) {
      unseen = unseen.isOver(now) ? new Way(now - BETWEEN_STEPS) : unseen;
      unseen.dueBy = now + UnfinishedStatus.longestSearch(silent);
    }
    turnedAway = turnedAwaySoFar;
  }

  synchronized UnfinishedStatus status() {
    long now = uptime.getAsLong();
    long since =
        ways.values().stream()
            .filter(way -> !way.isOver(now))
            .mapToLong(way -> way.since)
            .findFirst()
            .orElse(now);
    return new UnfinishedStatus(
        ways.size(), now - (unseen.isOver(now) ? since : Math.min(since, unseen.since)));
  }

  private void follow(int member, HeldRequest request, int afterSuccess) {
    Way way = begin(member);
    AtomicBoolean isOver = new AtomicBoolean();
    request.whenOver(
        () -> {
          if (!isOver.getAndSet(true)) {
            end(way, Futures.answer(request.reply).map(r -> backIn(r, afterSuccess)).orElse(0));
          }
        });
  }

  /** How soon she asks again after this answer, here or elsewhere. */
  private static int backIn(Response reply, int afterSuccess) {
    return switch (reply.status()) {
      case 200 -> afterSuccess;
      case 421, 503 -> reply.equals(BallotForwarder.NOT_VALID) ? 0 : LONGEST_CONNECTION_GAP;
      default -> 0;
    };
  }

  private synchronized Way begin(int member) {
    long now = uptime.getAsLong();
    Way way = ways.get(member);
    if (way == null || way.isOver(now)) {
      ways.remove(member);
      way = new Way(now);
      ways.put(member, way);
    }
    way.requests++;
    return way;
  }

  private synchronized void end(Way way, int backIn) {
    way.requests--;
    way.dueBy = Math.max(way.dueBy, uptime.getAsLong() + backIn);
  }
}
