package org.quorate.authority.line;

import java.util.ArrayList;
import java.util.List;

/**
 * When a sealer stops waiting for an order's notes.
 *
 * <p>A missing note becomes an escrow slot, if t authorities lack it. So once an order has enough
 * notes, it waits for each of the others only until that authority is a linger behind. Notes name
 * whom their authors would not wait for, so as a rule they bring her that word.
 *
 * <p>The {@link Detector} measures that against the authorities that a ballot needs, and allows
 * more while those are slow themselves, so load leaves nobody out. It counts an authority's oldest
 * debt, so no order waits for one that is late already. The figures were chosen in
 * journal/lingering.md.
 *
 * @param needed how many authorities' masks a ballot takes
 */
public record LingerRule(int threshold, int needed) {
  /**
   * The linger, in ms. One who is reviewing gets no more, since she may press Cast at any moment.
   */
  public static final int SHORT = 250;

  /**
   * The linger at a server that has lately had a line, and so has no CPU to spare for escrow. An
   * authority that is further behind is silent, and gets only probes.
   */
  public static final int LONG = 1_000;

  /** How much longer the others may take to find an authority late too, and to say so. */
  public static final int AGREEMENT = 250;

  /** What is to become of an order just now. */
  sealed interface Decision {
    Decision WAIT = new Wait();

    record Wait() implements Decision {}

    /** Its notes are dropped, and all are ordered anew. */
    record Repeat() implements Decision {}

    /** The notes of those in {@code leftOut} are kept back, if they have come. */
    record Deliver(List<Integer> leftOut) implements Decision {}
  }

  /** A session's order is put to it only once it has enough answers for a ballot. */
  Decision decide(Order<?> order, Detector<?> detector, long now) {
    int good = 0;
    int notes = 0;
    int owed = 0;
    // How far behind the best placed of those are that still owe a note of use.
    long nearest = Long.MAX_VALUE;
    boolean lingers = false;
    for (int j : order.wanted) {
      boolean trusted = !order.isForSession() || !detector.givesBadMasks(j, now);
      if (order.hasNoteFrom(j)) {
        notes++;
        good += trusted ? 1 : 0;
      } else if (!order.isAnsweredBy(j)) {
        owed++;
        // The sealer itself is never behind, so its own note is always waited for.
        nearest = trusted ? Math.min(nearest, detector.behind(j)) : nearest;
        lingers |= trusted && detector.behind(j) <= detector.linger(j, now);
      }
    }
    if (!order.isForSession()) {
      boolean isTrial = order.kind == Order.Kind.TRIAL;
      return (isTrial ? nearest <= detector.allowing(LONG) : lingers)
          ? Decision.WAIT
          : new Decision.Deliver(order.withheld());
    }
    if (good >= needed) {
      return lingers ? Decision.WAIT : withWitnesses(order, detector, now);
    }
    // An authority that failed a trial may be honest by now, and she checks its note herself.
    boolean lastResort = notes >= needed && nearest > detector.allowing(LONG);
    boolean hopeless = notes + owed < needed;
    return lastResort || hopeless ? new Decision.Deliver(List.of()) : Decision.WAIT;
  }

  /** Notes that name the absent cost far less than her asking helpers. */
  private Decision withWitnesses(Order<?> order, Detector<?> detector, long now) {
    List<Integer> distrusted = new ArrayList<>();
    boolean repeats = false;
    for (int j : order.wanted) {
      if (order.timesNamed(j) >= threshold) {
        if (detector.givesBadMasks(j, now)) {
          distrusted.add(j);
        }
      } else if (!order.isAnsweredBy(j) && !order.isRepeat()) {
        if (detector.isAgreedSilent(j)) {
          repeats = true;
        } else if (detector.isInDoubt(j, now)
            || detector.behind(j) <= detector.othersLinger(j, now) + AGREEMENT) {
          return Decision.WAIT;
        }
      }
    }
    return repeats ? new Decision.Repeat() : new Decision.Deliver(distrusted);
  }
}
