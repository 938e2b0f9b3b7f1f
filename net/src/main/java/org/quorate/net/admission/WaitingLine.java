package org.quorate.net.admission;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Callers who wait for {@link Seats}, first come first served. These hold whatever callers do:
 *
 * <ul>
 *   <li>Nobody leaves through {@link #next} without a free seat.
 *   <li>Members who have pressed Cast pass others for at most every second seat.
 *   <li>Sources with no credit pass nobody. They take turns among themselves, get at most every
 *       fourth seat while others wait, and lose their places first.
 *   <li>After {@link #trim}, the line fits its places, and nobody has waited over {@link #LONGEST}.
 * </ul>
 *
 * <p>Call {@link #join}, {@link #trim} and {@link #next} for each caller, and the last two every
 * few milliseconds while anyone waits.
 *
 * @param <T> who waits
 */
public final class WaitingLine<T> {
  /** Browsers give up on a handshake after this long. */
  public static final int LONGEST = 30_000;

  private static final int UNTRUSTED_EVERY = 4;

  /** The line's pace is taken since it formed, but over these times at least and at most. */
  private static final int SHORTEST_PACE = 1_000;

  private static final int LONGEST_PACE = 8_000;

  /**
   * Up to so many callers a second are few. A member who greets on arrival calls twice, so a server
   * with 20,000 files can then keep every reader's connection for five minutes.
   */
  static final int FEW_PER_SECOND = 30;

  private static final int FEW_OVER = 8_000;

  /** One caller's place, and afterwards her loan of a seat. */
  public static final class Waiter<T> {
    public final T who;
    final long source;
    final long number;
    final long since;

    private Waiter(T who, long source, long number, long since) {
      this.who = who;
      this.source = source;
      this.number = number;
      this.since = since;
    }
  }

  public final Seats seats;
  private final Sources<T> sources = new Sources<>();
  private final SequencedSet<Waiter<T>> all = new LinkedHashSet<>();
  private final SequencedSet<Waiter<T>> hurried = new LinkedHashSet<>();
  private final RecentCount pace = new RecentCount();
  private final RecentCount callers = new RecentCount();
  private int places;
  private long joined;
  private long given;
  private long formedAt;
  private long untrustedAt = -UNTRUSTED_EVERY;
  private boolean mayHurry = true;

  public WaitingLine(Seats seats, int places) {
    this.seats = seats;
    this.places = places;
  }

  /** It takes effect at the next {@link #trim}. */
  public void setPlaces(int count) {
    places = count;
  }

  /** {@code source} stands for the network that she comes from. */
  public Waiter<T> join(T who, long source, boolean hasCast, long now) {
    Waiter<T> waiter = new Waiter<>(who, source, joined++, now);
    formedAt = trustedSize() == 0 ? now : formedAt;
    callers.add(now);
    all.add(waiter);
    sources.add(waiter, now);
    if (hasCast) {
      hurried.add(waiter);
    }
    return waiter;
  }

  /**
   * She gives up her place. That costs her source as much as a seat, or a flood that never waits
   * for its turn would stay in credit. False if she was no longer in the line.
   */
  public boolean hangUp(Waiter<T> waiter, long now) {
    boolean waited = leave(waiter, now);
    if (waited) {
      sources.charge(waiter.source, now);
    }
    return waited;
  }

  private boolean leave(Waiter<T> waiter, long now) {
    boolean waited = all.remove(waiter);
    if (waited) {
      hurried.remove(waiter);
      sources.remove(waiter, now);
    }
    return waited;
  }

  /** Takes out those who have waited too long or have no place, and gives them. */
  public List<Waiter<T>> trim(long now) {
    List<Waiter<T>> out = new ArrayList<>(0);
    while (!all.isEmpty() && now - all.getFirst().since > LONGEST) {
      out.add(all.getFirst());
      leave(out.getLast(), now);
    }
    while (all.size() > places) {
      Waiter<T> spare = sources.mostSpare();
      out.add(spare == null ? all.getLast() : spare);
      leave(out.getLast(), now);
    }
    return out;
  }

  /** Lends a seat, if one is free and anyone may have it. She owes {@link Seats#begun}. */
  public @Nullable Waiter<T> next(long now) {
    Waiter<T> next = all.isEmpty() || !seats.isOneFree(now) ? null : choose();
    if (next != null) {
      boolean trusted = sources.isTrusted(next.source);
      seats.lend(next, trusted, now);
      if (trusted) {
        pace.add(now);
      } else {
        untrustedAt = given;
      }
      given++;
      leave(next, now);
      sources.charge(next.source, now);
    }
    return next;
  }

  /**
   * Lets one who has just joined for a handshake go on at once with no seat, if she has pressed
   * Cast and {@link Seats} can spare the CPU. She may only have a ballot to post. An open of hers
   * must join again, which costs her no place. She owes {@link Seats#begun}.
   */
  public boolean passesUnseated(Waiter<T> waiter, long now) {
    if (!hurried.contains(waiter) || !sources.isTrusted(waiter.source) || !seats.mayPass(now)) {
      return false;
    }
    seats.pass(waiter, now);
    leave(waiter, now);
    sources.charge(waiter.source, now);
    return true;
  }

  private @Nullable Waiter<T> choose() {
    Waiter<T> oldest = sources.oldestTrusted();
    Waiter<T> untrusted = seats.hasRoomForUntrusted() ? sources.nextUntrusted() : null;
    if (oldest == null
        || (untrusted != null
            && untrusted.number < oldest.number
            && given - untrustedAt >= UNTRUSTED_EVERY)) {
      return untrusted;
    }
    while (!hurried.isEmpty() && !sources.isTrusted(hurried.getFirst().source)) {
      hurried.removeFirst();
    }
    boolean hurries = mayHurry && !hurried.isEmpty();
    mayHurry = !hurries;
    return hurries ? hurried.getFirst() : oldest;
  }

  /** A caller from this source has proved to be a member, or a peer. */
  public void trust(long source, long now) {
    sources.creditMember(source, now);
  }

  public boolean isTrusted(long source) {
    return sources.isTrusted(source);
  }

  public int size() {
    return all.size();
  }

  /** Those whose sources are in credit. */
  public int trustedSize() {
    return sources.trustedWaiting();
  }

  /** How many more members it could take, if a flood's callers made way. */
  public int room() {
    return places - trustedSize();
  }

  /** How many seats it has lent in all. */
  public long given() {
    return given;
  }

  /** Whether few have lately joined it, however many cores and seats there are. */
  public boolean hasFewCallers(long now) {
    return callers.perMilli(FEW_OVER, now) * 1_000 <= FEW_PER_SECOND;
  }

  /** What a member who joined now would wait, up to {@link #LONGEST}. */
  public int waitMs(long now) {
    int ahead = trustedSize();
    int over = Math.clamp(now - formedAt, SHORTEST_PACE, LONGEST_PACE);
    return ahead == 0 ? 0 : (int) Math.min(LONGEST, ahead / pace.perMilli(over, now));
  }

  /** How long the first of those whose sources are in credit has waited. */
  public long longestWait(long now) {
    Waiter<T> oldest = sources.oldestTrusted();
    return oldest == null ? 0 : now - oldest.since;
  }

  int sourcesRemembered() {
    return sources.remembered();
  }
}
