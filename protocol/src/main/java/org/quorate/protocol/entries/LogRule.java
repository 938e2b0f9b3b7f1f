package org.quorate.protocol.entries;

import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import org.quorate.base.Malformed;
import org.quorate.protocol.definition.Definition;

/**
 * Which entry may come next in a log. Sequencers, workers and counters all use this one statement
 * of the rule; the audit has its own, so that it checks this one.
 *
 * <pre>
 * manifest  (ballot | amendment | extension)*  close  opening*
 *
 * a credential:  inactive --amendment--> active --ballot-----> voted
 *                                               --amendment--> revoked
 * </pre>
 *
 * <p>It takes two bits a credential. Signatures, proofs and the roots that a close entry names are
 * the caller's to check. Thread-safe.
 */
public final class LogRule {
  /** Part of the cause given by a replica that has yet to reach the head that a close names. */
  public static final String SHORT_OF_HEAD = "log is shorter than the head that the close names";

  /** Room for an authority's right opening of a part, and for wrong ones kept as evidence. */
  public static final int MAX_OPENINGS_PER_AUTHORITY = 4;

  /** The parts of a definition that the rule depends on. */
  public record Limits(
      int members, int spares, int minimumTurnout, Instant closes, RevocationCaps bySection) {
    /** With one section. */
    public Limits(int members, int spares, int minimumTurnout, Instant closes) {
      this(members, spares, minimumTurnout, closes, RevocationCaps.NONE);
    }

    public static Limits of(Definition definition) {
      return new Limits(
          definition.members(),
          definition.spares(),
          definition.minimumTurnout(),
          definition.closes(),
          RevocationCaps.of(definition));
    }

    int revocations() {
      return RevocationCaps.ofRoll(members, spares);
    }
  }

  /** Whether an entry may come next and, if not, whether a longer log could change that. */
  public record Fit(When when, String cause) {
    static final Fit NOW = new Fit(When.NOW, "");

    /** From best to worst. */
    public enum When {
      NOW,
      LATER,
      NEVER
    }

    static Fit later(String cause) {
      return new Fit(When.LATER, cause);
    }

    static Fit never(String cause) {
      return new Fit(When.NEVER, cause);
    }

    public boolean now() {
      return when == When.NOW;
    }

    public boolean never() {
      return when == When.NEVER;
    }
  }

  private final Limits limits;
  private final BitSet voted = new BitSet();
  private final BitSet revoked = new BitSet();

  /** By place among the spares. */
  private final BitSet activated = new BitSet();

  /** The positions of the amendments and extensions, ascending. */
  private final List<Long> changes = new ArrayList<>();

  private final Set<LogEvent.Opened> openings = new HashSet<>();

  /** By section, the members who have left it: those revoked, and those moved to another. */
  private final int[] departures;

  private Amendment.Counts amendments = Amendment.Counts.NONE;
  private long deadline;
  private long size = 1;
  private long ballots;
  private boolean closed;

  /** The rule for a log that holds its manifest. */
  public LogRule(Limits limits) {
    this.limits = limits;
    this.departures = new int[limits.bySection().caps().size()];
    this.deadline = limits.closes().toEpochMilli();
  }

  /**
   * Rebuilds the rule's state from who has voted, and all other entries by their positions.
   *
   * @throws IllegalArgumentException unless they make up a log of this size
   */
  public static LogRule restore(
      Limits limits, long size, BitSet voted, SortedMap<Long, LogEvent> others) {
    LogRule rule = new LogRule(limits);
    others.forEach(
        (position, event) -> {
          rule.size = position;
          rule.append(event);
        });
    rule.size = size;
    rule.voted.or(voted);
    rule.ballots = voted.cardinality();
    if (1 + rule.ballots + others.size() != size || voted.intersects(rule.revoked)) {
      throw new Malformed("its parts disagree");
    }
    return rule;
  }

  public synchronized Fit fit(LogEvent event) {
    if (closed && !(event instanceof LogEvent.Opened)) {
      return Fit.never("the log has its close entry");
    }
    return switch (event) {
      case LogEvent.Cast(int member) -> fitUse(member);
      case LogEvent.Amended(int revoke, int activate) -> fitAmendment(revoke, activate);
      case LogEvent.Extended(long to) ->
          to > deadline ? Fit.NOW : Fit.never("the deadline is as late as that already");
      case LogEvent.ClosedAtDeadline(long at) -> fitDeadline(at);
      case LogEvent.ClosedByOrder(long headSize) -> fitOrder(headSize);
      case LogEvent.Closed() -> Fit.NOW;
      case LogEvent.Opened opened -> fitOpening(opened);
    };
  }

  /**
   * As {@link #fit}, for an entry that the board is yet to order. It also keeps the limits on
   * revocations, which a log of release 0.3.0 may have passed.
   */
  public synchronized Fit fitNew(LogEvent event) {
    Fit fit = fit(event);
    if (fit.never()
        || !(event instanceof LogEvent.Amended(int revoke, int activate))
        || !limits.bySection().isDeparture(revoke, activate)) {
      return fit;
    }
    if (activate == Amendment.NONE && amendments.revoked() >= limits.revocations()) {
      return pastCap(limits.revocations(), "revocations without a new code");
    }
    int section = limits.bySection().section().applyAsInt(revoke);
    int cap = limits.bySection().caps().get(section);
    return departures[section] < cap
        ? fit
        : pastCap(cap, "revocations and moves out of this section");
  }

  private static Fit pastCap(int cap, String what) {
    return Fit.never("the board takes at most %d %s, and has logged them".formatted(cap, what));
  }

  /** Only an active credential can vote or be revoked. */
  private Fit fitUse(int member) {
    if (voted.get(member)) {
      return Fit.never("the credential has a ballot already");
    }
    if (revoked.get(member)) {
      return Fit.never("the credential is revoked");
    }
    if (member < limits.members() || activated.get(member - limits.members())) {
      return Fit.NOW;
    }
    return isSpare(member)
        ? Fit.later("the credential is not active")
        : Fit.never("the roll has no such credential");
  }

  private boolean isSpare(int index) {
    return index >= limits.members() && index - limits.members() < limits.spares();
  }

  private Fit fitAmendment(int revoke, int activate) {
    if (activate != Amendment.NONE
        && (!isSpare(activate) || activated.get(activate - limits.members()))) {
      return Fit.never("the credential to activate is not an inactive spare");
    }
    return revoke == Amendment.NONE ? Fit.NOW : fitUse(revoke);
  }

  private Fit fitDeadline(long at) {
    if (at < deadline) {
      return Fit.never("the deadline has been moved past the one that the close names");
    }
    return at == deadline ? Fit.NOW : Fit.later("the log's deadline is not the one named");
  }

  /** Turnout counts at the head that the order names, so an early order never comes to life. */
  private Fit fitOrder(long headSize) {
    if (headSize > size) {
      return Fit.later("the " + SHORT_OF_HEAD);
    }
    int found = Collections.binarySearch(changes, headSize);
    long ballotsInHead = headSize - 1 - (found < 0 ? -found - 1 : found);
    return ballotsInHead >= limits.minimumTurnout()
        ? Fit.NOW
        : Fit.never(
            "an early close needs %d ballots, and the order names a log with %d"
                .formatted(limits.minimumTurnout(), ballotsInHead));
  }

  private Fit fitOpening(LogEvent.Opened opened) {
    if (!closed) {
      return Fit.later("the log has no close entry");
    }
    long earlier =
        openings.stream()
            .filter(one -> one.authority() == opened.authority() && one.part() == opened.part())
            .count();
    return earlier < MAX_OPENINGS_PER_AUTHORITY && !openings.contains(opened)
        ? Fit.NOW
        : Fit.never("the log takes no more openings from this authority");
  }

  /**
   * Takes the next entry.
   *
   * @throws IllegalArgumentException with nothing changed, unless it fits now
   */
  public synchronized void append(LogEvent event) {
    Fit fit = fit(event);
    if (!fit.now()) {
      throw new Malformed(fit.cause());
    }
    switch (event) {
      case LogEvent.Cast(int member) -> {
        voted.set(member);
        ballots++;
      }
      case LogEvent.Amended amended -> amend(amended);
      case LogEvent.Extended(long to) -> {
        deadline = to;
        changes.add(size);
      }
      case LogEvent.ClosedAtDeadline _, LogEvent.ClosedByOrder _, LogEvent.Closed _ ->
          closed = true;
      case LogEvent.Opened opened -> openings.add(opened);
    }
    size++;
  }

  private void amend(LogEvent.Amended amended) {
    if (amended.revoke() != Amendment.NONE) {
      revoked.set(amended.revoke());
    }
    if (amended.activate() != Amendment.NONE) {
      activated.set(amended.activate() - limits.members());
    }
    if (limits.bySection().isDeparture(amended.revoke(), amended.activate())) {
      departures[limits.bySection().section().applyAsInt(amended.revoke())]++;
    }
    amendments = amendments.plus(amended);
    changes.add(size);
  }

  public synchronized long ballots() {
    return ballots;
  }

  /** The definition's closing time, or that of the latest extension. */
  public synchronized Instant deadline() {
    return Instant.ofEpochMilli(deadline);
  }

  public synchronized int authoritiesOpened() {
    return (int) openings.stream().mapToInt(LogEvent.Opened::authority).distinct().count();
  }

  public synchronized Amendment.Counts amendments() {
    return amendments;
  }

  /** A copy of the set of revoked credentials. */
  public synchronized BitSet revoked() {
    return (BitSet) revoked.clone();
  }

  /** The spares that have been activated, by roll index. */
  public synchronized BitSet activated() {
    BitSet byIndex = new BitSet();
    activated.stream().forEach(spare -> byIndex.set(limits.members() + spare));
    return byIndex;
  }

  /** A copy of the set of members who have voted. */
  public synchronized BitSet voted() {
    return (BitSet) voted.clone();
  }
}
