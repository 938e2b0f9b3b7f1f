package org.quorate.host;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.quorate.host.Need.Reason;

/**
 * Decides which of a host's votes run. It has no thread or timer, and is thread-safe. A wrong
 * answer here looks to the others like a crash, and nothing worse. See journal/awake-votes.md.
 *
 * <ul>
 *   <li>A vote is <i>needed</i> while it has a turn here, or a partner says that it has one there.
 *       A needed vote is never put to sleep. A partner's need is never passed on.
 *   <li>A vote whose members are coming always has a turn. Any other waits in line for one, unless
 *       a place is free. So strangers cannot make more votes run than there are places, but for
 *       their line's share and one for each partner.
 *   <li>Needed votes wake a few at a time, in an order that all their hosts share. So the first in
 *       that order is woken everywhere.
 *   <li>A vote that is not needed runs on for a lease after its last request, while it has a place.
 * </ul>
 */
final class Places {
  /** A member's session lasts so long, and her ballot does not show that it is new. */
  private static final long MEMBERS_STAY = Duration.ofMinutes(30).toMillis();

  /** A caller who has not asked again by then has left, and a request is over. */
  private static final long PATIENCE = 30_000;

  /** A vote that takes longer to wake holds up no other. */
  private static final long LONGEST_WAKING = 30_000;

  /** Once members have waited so long for their vote to start, the host is short of CPU. */
  private static final long SHORT_AFTER = 3_000;

  /** A vote that wakes so soon shows that there is room for one more at a time. */
  private static final long QUICK = 2_000;

  /** A partner's word outlasts her need by this, so that the next comes in time. */
  private static final int TOLD_SLACK = 2_000;

  /** With no place free, the votes of each line have one place in this many. */
  private static final int SHARES = 4;

  private static final Comparator<Place> WAKING_ORDER =
      Comparator.<Place, Reason>comparing(place -> place.reason().orElseThrow())
          .thenComparingLong(place -> place.since)
          .thenComparing(place -> place.id);

  /**
   * A host's room.
   *
   * @param places how many votes run, unless more are needed
   * @param atOnce the most that wake together
   */
  record Size(int places, int atOnce) {
    private static final int LEAST_PLACES = 8;
    private static final int PLACES_PER_CORE = 2;
    private static final long HEAP_OF_A_PLACE = 32 << 20;

    /** Idle votes in every place take about a fifth of the cores. */
    static Size of(int cores, long heap) {
      long fitting = Math.min((long) PLACES_PER_CORE * cores, heap / HEAP_OF_A_PLACE);
      return new Size((int) Math.max(LEAST_PLACES, fitting), cores);
    }
  }

  private enum Phase {
    ASLEEP,
    WAKING,
    AWAKE
  }

  /** One vote. */
  final class Place {
    private final String id;
    private final Runnable onChange;
    private final Map<Reason, Long> ownUntil = new EnumMap<>(Reason.class);
    private final Map<Reason, Long> toldUntil = new EnumMap<>(Reason.class);
    private final Map<Reason, Long> inLineSince = new EnumMap<>(Reason.class);
    private Phase phase = Phase.ASLEEP;
    private long since;
    private long wakingSince;
    private long askedAt;
    private long provenAt;
    private int unanswered;
    private boolean hasDuty;

    private Place(String id, Runnable onChange) {
      this.id = id;
      this.onChange = onChange;
    }

    /** Takes a request. Returns false if the vote must wait in line for it. */
    boolean ask() {
      synchronized (Places.this) {
        long now = clock.getAsLong();
        askedAt = now;
        if (hasMembers(now)) {
          boolean isNew = !isNeeded(now) || !ownUntil.containsKey(Reason.MEMBERS);
          giveTurn(Reason.MEMBERS, now);
          if (isNew) {
            plan();
          }
        } else if (!isNeeded(now) && inLineSince.putIfAbsent(Reason.ANYONE, now) == null) {
          plan();
        }
        return isNeeded(now);
      }
    }

    /** A member has signed a request. */
    void prove() {
      synchronized (Places.this) {
        provenAt = clock.getAsLong();
      }
    }

    boolean isProvenWithin(Duration time) {
      synchronized (Places.this) {
        return clock.getAsLong() - provenAt < time.toMillis();
      }
    }

    /** Counts the requests that its nodes are at work on. */
    void addUnanswered(int more) {
      synchronized (Places.this) {
        unanswered += more;
      }
    }

    /** Asks for one turn. */
    void addDuty() {
      synchronized (Places.this) {
        inLineSince.putIfAbsent(Reason.DUTY, clock.getAsLong());
        plan();
      }
    }

    void hear(Need need) {
      synchronized (Places.this) {
        long now = clock.getAsLong();
        since = isNeeded(now) ? Math.min(since, need.since()) : need.since();
        toldUntil.merge(need.reason(), now + need.millis(), Math::max);
        askedAt = Math.max(askedAt, Math.min(now, need.askedAt()));
        provenAt = Math.max(provenAt, Math.min(now, need.provenAt()));
        if (phase == Phase.ASLEEP) {
          plan();
        }
      }
    }

    /**
     * Returns whether its nodes are to run. Call it every few seconds while they are.
     *
     * @param duty whether it wants one turn after another
     */
    boolean review(boolean duty) {
      synchronized (Places.this) {
        hasDuty = duty;
        plan();
        return phase != Phase.ASLEEP;
      }
    }

    /**
     * Says whether a node that runs is not ready. A vote that falls back soon after waking takes
     * its turn again, so that a host which has woken too many finishes with those first.
     */
    void report(boolean isUnready) {
      synchronized (Places.this) {
        if (phase != Phase.ASLEEP) {
          long now = clock.getAsLong();
          renew(now);
          if (phase == Phase.WAKING && !isUnready) {
            atOnce =
                now - wakingSince <= QUICK
                    ? Math.min(size.atOnce(), atOnce + 1)
                    : Math.ceilDiv(atOnce, 2);
          }
          phase = isUnready && now - wakingSince <= LONGEST_WAKING ? Phase.WAKING : Phase.AWAKE;
          plan();
        }
      }
    }

    /** What to tell the partners. */
    Optional<Need> ownNeed() {
      synchronized (Places.this) {
        long now = clock.getAsLong();
        return ownUntil.entrySet().stream()
            .filter(turn -> turn.getValue() > now)
            .findFirst()
            .map(
                turn ->
                    new Need(
                        turn.getKey(),
                        (int) Math.min(turn.getValue() - now, lengthOf(turn.getKey())) + TOLD_SLACK,
                        since,
                        askedAt,
                        provenAt));
      }
    }

    /** Whether its partners, too, have been running it for so long. */
    boolean isNeededFor(Duration time) {
      synchronized (Places.this) {
        long now = clock.getAsLong();
        return isNeeded(now) && now - since >= time.toMillis();
      }
    }

    boolean isInLine() {
      synchronized (Places.this) {
        return phase == Phase.ASLEEP && (!inLineSince.isEmpty() || reason().isPresent());
      }
    }

    void leave() {
      synchronized (Places.this) {
        all.remove(this);
      }
    }

    private boolean hasMembers(long now) {
      return now - provenAt < MEMBERS_STAY;
    }

    private boolean isNeeded(long now) {
      return ownUntil.values().stream().anyMatch(until -> until > now)
          || toldUntil.values().stream().anyMatch(until -> until > now);
    }

    private boolean has(Reason reason) {
      return ownUntil.containsKey(reason) || toldUntil.containsKey(reason);
    }

    private Optional<Reason> reason() {
      for (Reason reason : Reason.values()) {
        if (has(reason)) {
          return Optional.of(reason);
        }
      }
      return Optional.empty();
    }

    private boolean takesRoom() {
      return phase != Phase.ASLEEP || reason().isPresent();
    }

    private void giveTurn(Reason reason, long now) {
      since = isNeeded(now) ? since : now;
      inLineSince.remove(reason);
      if (ownUntil.put(reason, now + lengthOf(reason)) == null) {
        onChange.run();
      }
    }

    /** A turn is not used up by waking, or by a member's wait for her answer. */
    private void renew(long now) {
      boolean isAtWork = unanswered > 0 && now - askedAt < PATIENCE;
      ownUntil.replaceAll(
          (reason, until) ->
              phase != Phase.AWAKE || (isAtWork && reason == Reason.MEMBERS)
                  ? now + lengthOf(reason)
                  : until);
    }

    /** Drops what has lapsed. It bounds each time, since the clock may have been set back. */
    private void age(long now) {
      askedAt = Math.min(askedAt, now);
      provenAt = Math.min(provenAt, now);
      wakingSince = Math.min(wakingSince, now);
      if (phase == Phase.WAKING && now - wakingSince > LONGEST_WAKING) {
        phase = Phase.AWAKE;
      }
      renew(now);
      for (Map<Reason, Long> turns : List.of(ownUntil, toldUntil)) {
        turns.replaceAll((reason, until) -> Math.min(until, now + lengthOf(reason) + TOLD_SLACK));
        turns.values().removeIf(until -> until <= now);
      }
      if (reason().isPresent() || now - askedAt > PATIENCE) {
        inLineSince.remove(Reason.ANYONE);
      }
      if (hasDuty && reason().isEmpty()) {
        inLineSince.putIfAbsent(Reason.DUTY, now);
      }
    }

    private boolean isIdle() {
      return !hasDuty && inLineSince.isEmpty() && !takesRoom();
    }

    private void enter(Phase next) {
      phase = next;
      onChange.run();
    }
  }

  private final Size size;
  private final long lease;
  private final LongSupplier clock;
  private final List<Place> all = new ArrayList<>();

  /** Cores say little of a process that is still compiling, so it starts at one and finds out. */
  private int atOnce = 1;

  /** {@code clock} gives milliseconds since 1970. */
  Places(Size size, Duration lease, LongSupplier clock) {
    this.size = size;
    this.lease = lease.toMillis();
    this.clock = clock;
  }

  int count() {
    return size.places();
  }

  /** {@code onChange} must not block. It hears when the vote is to start, stop or tell partners. */
  synchronized Place add(String id, Runnable onChange) {
    all.add(new Place(id, onChange));
    return all.getLast();
  }

  private long lengthOf(Reason reason) {
    return Math.min(reason.millis, lease);
  }

  private void plan() {
    long now = clock.getAsLong();
    List<Place> active = all.stream().filter(place -> !place.isIdle()).toList();
    active.forEach(place -> place.age(now));
    serveLine(Reason.DUTY, active, now);
    serveLine(Reason.ANYONE, active, now);
    putToSleep(active, now);
    active.stream()
        .filter(place -> place.phase != Phase.AWAKE && place.reason().isPresent())
        .sorted(WAKING_ORDER)
        .limit(atOnce)
        .filter(place -> place.phase == Phase.ASLEEP)
        .forEach(
            place -> {
              place.wakingSince = now;
              place.enter(Phase.WAKING);
            });
  }

  private void serveLine(Reason reason, List<Place> active, long now) {
    List<Place> line =
        active.stream()
            .filter(place -> place.inLineSince.containsKey(reason))
            .sorted(comparingLong(place -> place.inLineSince.getOrDefault(reason, now)))
            .toList();
    for (Place next : line) {
      long others = active.stream().filter(it -> !it.equals(next) && it.takesRoom()).count();
      long turns = active.stream().filter(it -> it.has(reason)).count();
      // Or partners' turns could keep this host's line still for ever.
      boolean hasOwn = active.stream().anyMatch(it -> it.ownUntil.containsKey(reason));
      if (others >= size.places() && turns >= size.places() / SHARES && hasOwn) {
        return;
      }
      next.giveTurn(reason, now);
    }
  }

  private void putToSleep(List<Place> active, long now) {
    long over = active.stream().filter(Place::takesRoom).count() - size.places();
    boolean isShort =
        active.stream()
            .anyMatch(
                it ->
                    it.phase == Phase.ASLEEP
                        && it.has(Reason.MEMBERS)
                        && now - it.since > SHORT_AFTER);
    List<Place> spare =
        active.stream()
            .filter(place -> place.phase != Phase.ASLEEP && place.reason().isEmpty())
            .sorted(
                Comparator.<Place, Boolean>comparing(place -> now - place.askedAt < lease)
                    .thenComparingLong(place -> place.hasMembers(now) ? place.provenAt : 0)
                    .thenComparingLong(place -> place.askedAt))
            .toList();
    for (Place place : spare) {
      if (over > 0 || isShort || now - place.askedAt >= lease) {
        place.enter(Phase.ASLEEP);
        over--;
      }
    }
  }
}
