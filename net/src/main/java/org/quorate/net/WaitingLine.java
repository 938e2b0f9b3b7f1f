package org.quorate.net;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Tells each member who is turned away when to come back, so that they return about as fast as the
 * server lets members in. With one wait for all, a backlog that grows would retry ever faster, and
 * their handshakes and refusals would crowd out the work. It keeps nothing for each member.
 */
public final class WaitingLine {
  static final Duration SHORTEST = Duration.ofMillis(200);

  /** Clients trust a server for no longer. Past it, waits are spread over its second half. */
  static final Duration LONGEST = Duration.ofSeconds(5);

  /** They return a little faster than they got in, or a rate that was too low would stay so. */
  private static final double EAGERNESS = 1.25;

  /** For a server that has let nobody in lately. */
  private static final double LEAST_PER_SECOND = 200;

  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final LongSupplier nanos;
  private final LongAdder admitted = new LongAdder();
  private long countedAt;
  private long lastTurn;
  private double perSecond = LEAST_PER_SECOND;
  private boolean measured;

  public WaitingLine(LongSupplier nanos) {
    this.nanos = nanos;
    countedAt = nanos.getAsLong();
    lastTurn = countedAt;
  }

  /** Call it for each member who is let in. */
  public void admitted() {
    admitted.increment();
  }

  /** The answer for one who is not: the next free turn. */
  public synchronized Response refuse() {
    long now = nanos.getAsLong();
    measure(now);
    long wait = Math.max(lastTurn - now, 0) + (long) (SECOND / (perSecond * EAGERNESS));
    if (wait > LONGEST.toNanos()) {
      wait = ThreadLocalRandom.current().nextLong(LONGEST.toNanos() / 2, LONGEST.toNanos());
    } else {
      lastTurn = now + wait;
    }
    return Response.queued(SHORTEST.plusNanos(wait));
  }

  /**
   * The average over a long calm says too little of what the server can do, so it is soon replaced.
   */
  private void measure(long now) {
    long span = now - countedAt;
    if (span >= SECOND / 4) {
      double latest = Math.max(LEAST_PER_SECOND, (double) admitted.sumThenReset() * SECOND / span);
      perSecond = measured ? (perSecond + latest) / 2 : latest;
      measured = span < SECOND;
      countedAt = now;
    }
  }
}
