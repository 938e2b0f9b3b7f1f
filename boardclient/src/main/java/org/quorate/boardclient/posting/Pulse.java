package org.quorate.boardclient.posting;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.net.Endpoint;
import org.quorate.net.Response;

/**
 * What a sealer's pings show of one worker: how far away it is, and whether it is well. It is only
 * advice, since a liar can answer pings and drop ballots. Not thread-safe.
 */
public final class Pulse {
  /** The answer is 200 with a {@link Duty}, or 503 if it is in trouble. */
  public static final String PATH = "/ping";

  /** The time between two calls of {@link #tick}, and the least between two pings. */
  static final long TICK_MS = 25;

  /** Long enough for a new connection across the world. */
  static final Duration TIMEOUT = Duration.ofMillis(1500);

  private static final long IDLE_GAP_MS = 1000;
  private static final long UNWELL_GAP_MS = 200;

  /** A worker is silent once a ping has taken this much more than twice its slowest recent one. */
  private static final long SLACK_MS = 50;

  /**
   * A ping that is late by up to this is a hiccup, which copies would not have beaten. A busy
   * worker has many, so they are remembered for some seconds, or load would be taken for failure.
   */
  private static final long MOST_HICCUP_MS = 400;

  private static final double HICCUP_HALF_LIFE_MS = 10_000;

  /** One that returns may be catching up. It is left out for as long again, up to this. */
  private static final long MOST_RECOVERY_MS = 2000;

  private static final long UNKNOWN = Integer.MAX_VALUE;
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final Endpoint worker;
  private final Deafness deafness = new Deafness();
  private final long[] roundTrips = new long[8];
  private long answers;
  private long least = UNKNOWN;
  private double hiccupMs;
  private long hiccupAt;
  private Duty duty = new Duty(Byte.MAX_VALUE, 0, List.of());
  private boolean hasNamed;

  private long pingedAt = LONG_AGO;
  private boolean awaited;

  /** Silence is counted in ticks, so that a pause of the sealer's own is blamed on nobody. */
  private int ticksAwaited;

  private boolean failing;
  private boolean unreachable;
  private long failedAt = LONG_AGO;
  private long wellFrom = LONG_AGO;

  Pulse(Endpoint worker) {
    this.worker = worker;
  }

  Endpoint worker() {
    return worker;
  }

  /** What its posts show. */
  Deafness deafness() {
    return deafness;
  }

  boolean hasAnswered() {
    return answers > 0;
  }

  boolean isMeasured() {
    return least != UNKNOWN;
  }

  /** The shortest of its recent round trips, which is very long while there is none. */
  long distanceMs() {
    return least;
  }

  /** Its latest good answer. */
  Duty duty() {
    return duty;
  }

  /** The workers on duty, if it has named them since the last call. */
  Optional<List<Integer>> takeNamed() {
    Optional<List<Integer>> named = hasNamed ? Optional.of(duty.workers()) : Optional.empty();
    hasNamed = false;
    return named;
  }

  /** Whether it is silent or says that it is in trouble, so that its posts may be stuck. */
  boolean isFailing() {
    return failing;
  }

  /** Whether its last ping got no answer at all. */
  boolean isUnreachable() {
    return unreachable;
  }

  boolean hasFailedSince(long time) {
    return failing || failedAt >= time;
  }

  boolean isWell(long now) {
    return !failing && now >= wellFrom;
  }

  /**
   * Tells whether to ping it now. The caller then reports the end to {@link #heard}.
   *
   * @param isMissed whether its return should be noticed soon, if it is failing
   */
  boolean takesPing(boolean hasPosts, boolean isMissed, long now) {
    // Posts wait for a worker's beat anyway, so pings need come no closer.
    long busyGap = Math.max(TICK_MS, duty.beatMs() - TICK_MS);
    long gap = failing && isMissed ? UNWELL_GAP_MS : !failing && hasPosts ? busyGap : IDLE_GAP_MS;
    boolean due = !awaited && now - pingedAt >= gap;
    if (due) {
      awaited = true;
      ticksAwaited = 0;
      pingedAt = now;
    }
    return due;
  }

  void tick(long now) {
    if (awaited && ++ticksAwaited * TICK_MS >= 2 * (least + hiccupMs) + SLACK_MS) {
      fail(now);
    }
  }

  /** Takes the answer to its ping, or null if there was none. */
  void heard(@Nullable Response reply, long now) {
    awaited = false;
    unreachable = reply == null;
    Duty answer = reply == null ? null : dutyIn(reply);
    if (answer == null) {
      fail(now);
      return;
    }
    duty = answer;
    hasNamed = !answer.workers().isEmpty();
    if (failing) {
      failing = false;
      wellFrom = now + Math.min(MOST_RECOVERY_MS, now - failedAt);
    }
    if (answers++ == 0) {
      // The first had to connect, so it measures nothing, and the next follows at once.
      pingedAt = LONG_AGO;
      return;
    }
    if (!isMeasured()) {
      Arrays.fill(roundTrips, now - pingedAt);
    }
    roundTrips[Math.floorMod(answers, roundTrips.length)] = now - pingedAt;
    least = Arrays.stream(roundTrips).min().orElseThrow();
    long late = now - pingedAt - least;
    hiccupMs *= Math.pow(0.5, Math.max(0, now - hiccupAt) / HICCUP_HALF_LIFE_MS);
    hiccupMs = Math.max(hiccupMs, late <= MOST_HICCUP_MS ? (double) late : 0);
    hiccupAt = now;
  }

  private static @Nullable Duty dutyIn(Response reply) {
    try {
      return reply.status() == 200 ? Duty.decode(reply.body()) : null;
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  private void fail(long now) {
    failedAt = failing ? failedAt : now;
    failing = true;
  }
}
