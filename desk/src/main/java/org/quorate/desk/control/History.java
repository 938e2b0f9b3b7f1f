package org.quorate.desk.control;

import static org.quorate.protocol.line.CastingLimits.LONGEST_CONNECTION_GAP;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Disk;
import org.quorate.base.RecordLog;
import org.quorate.operations.ClusterStatus;
import org.quorate.operations.Outlook.Service;
import org.quorate.results.scrutiny.Scrutiny;
import org.quorate.results.scrutiny.Scrutiny.Spell;

/**
 * What the desk has seen of a vote, in a file. Spans are in order and never overlap, so a time that
 * no span covers was not watched. A crash loses the last 5 s, or the last minute of a lull.
 * Thread-safe.
 */
final class History implements AutoCloseable {
  private static final String TITLE = "quorate desk history 1 ";
  private static final long BUSY_SPAN = 5_000;
  private static final long IDLE_SPAN = 60_000;

  /** Looks further apart than this were interrupted, as by a machine's sleep. */
  private static final long LONGEST_GAP = 10_000;

  /** A new watch gets so many looks to connect, in which silence may be its own fault. */
  private static final int FIRST_LOOKS = 10;

  static final long LONG_WAIT = 5_000;
  private static final int WORST_WAITS = 5;

  private final List<Span> spans = new ArrayList<>();
  private final RecordLog log;

  /** The span that is still growing, and is not in the file yet. */
  private @Nullable Span open;

  /** When this run last looked, or -1. */
  private long lookedAt = -1;

  private int firstLooks;

  /** When this run last found that members could not vote. */
  private long failedAt;

  History(Disk disk, String election) {
    log =
        RecordLog.open(
            disk, "history", TITLE + election, (span, _) -> spans.add(Span.decode(span)));
  }

  synchronized void note(ClusterStatus status, Instant at) {
    long now = at.toEpochMilli();
    Span last = open != null ? open : spans.isEmpty() ? null : spans.getLast();
    if (last != null && (now <= last.to() || (isOver(last) && status.size() == 0))) {
      return;
    }
    Service service = status.outlook().service();
    if (service == Service.STOPPED || service == Service.UNSEEN) {
      failedAt = now;
      if (lookedAt < 0 && firstLooks++ < FIRST_LOOKS) {
        return;
      }
    }
    long from = lookedAt >= 0 && now - lookedAt <= LONGEST_GAP ? lookedAt : now;
    lookedAt = now;
    Span look = Span.of(from, now, status, last == null ? 0 : last.ballots(), now - failedAt);
    if (status.phase() == ClusterStatus.Phase.NOT_OPEN
        || (last != null && isOver(last) && isOver(look))) {
      return;
    }
    Span growing = open;
    if (growing == null) {
      open = look;
    } else if (growing.to() == from
        && growing.service() == look.service()
        && growing.length() < (isLull(growing, look) ? IDLE_SPAN : BUSY_SPAN)) {
      open = growing.and(look);
    } else {
      open = look;
      store(growing);
    }
  }

  private static boolean isOver(Span span) {
    return span.service() == Service.ENDED || span.service() == Service.COUNTED;
  }

  private boolean isLull(Span growing, Span look) {
    return !spans.isEmpty()
        && spans.getLast().ballots() == look.ballots()
        && growing.waiting() + look.waiting() == 0
        && look.service() == Service.VOTING;
  }

  private void store(Span span) {
    spans.add(span);
    log.append(span.encode());
    log.sync();
  }

  /** Those that end after a time, with the one that is still growing. */
  synchronized List<Span> since(long millis) {
    int first = spans.size();
    while (first > 0 && spans.get(first - 1).to() > millis) {
      first--;
    }
    List<Span> recent = new ArrayList<>(spans.subList(first, spans.size()));
    if (open != null) {
      recent.add(open);
    }
    return recent;
  }

  /**
   * The greatest estimate in this run's last 5 s of looks. It has those who wait at the board, too.
   */
  synchronized long latestWait() {
    return lookedAt < 0
        ? 0
        : since(lookedAt - BUSY_SPAN).stream().mapToLong(Span::waitMs).max().orElse(0);
  }

  /** The desk's word on the time from the opening to the end of voting. */
  Scrutiny.DesksWord tell(Scrutiny.Codes codes, Instant opens, Instant ends) {
    List<Span> all = since(0);
    Spell hours = new Spell(opens, ends);
    List<Spell> unwatched = new ArrayList<>();
    long watchedTo = opens.toEpochMilli();
    for (Span span : all) {
      within(hours, watchedTo, span.from()).ifPresent(unwatched::add);
      watchedTo = isOver(span) ? Long.MAX_VALUE : Math.max(watchedTo, span.to());
    }
    within(hours, watchedTo, ends.toEpochMilli()).ifPresent(unwatched::add);
    List<Scrutiny.Wait> waits =
        delays(all.stream().filter(span -> span.from() < ends.toEpochMilli()).toList()).stream()
            .sorted(Comparator.comparingLong(Span::waitMs).reversed())
            .flatMap(
                span ->
                    within(hours, span.from(), span.to())
                        .map(spell -> new Scrutiny.Wait(spell, span.waitMs()))
                        .stream())
            .limit(WORST_WAITS)
            .toList();
    return new Scrutiny.DesksWord(
        codes,
        spells(all, Service.STOPPED, hours),
        spells(all, Service.UNSEEN, hours),
        unwatched,
        waits);
  }

  /**
   * The stretches in which members were kept waiting. One who came as an outage began has waited
   * for all of it, whatever the servers say. No server knows of her between two tries, so a shorter
   * break does not end a delay.
   */
  private static List<Span> delays(List<Span> all) {
    List<Span> held = new ArrayList<>();
    for (Span outage : joined(all, span -> span.service() == Service.STOPPED)) {
      held.add(outage.waitedThrough());
    }
    held.addAll(
        joined(
            all,
            span ->
                span.waitMs() >= LONG_WAIT && span.service() != Service.STOPPED && !isOver(span)));
    held.sort(Comparator.comparingLong(Span::from));
    return joined(held, _ -> true, LONGEST_CONNECTION_GAP).stream()
        .filter(delay -> delay.waitMs() >= LONG_WAIT)
        .toList();
  }

  private static List<Spell> spells(List<Span> all, Service service, Spell hours) {
    return joined(all, span -> span.service() == service).stream()
        .flatMap(span -> within(hours, span.from(), span.to()).stream())
        .toList();
  }

  /** Those that pass, with neighbours made one. */
  static List<Span> joined(List<Span> all, Predicate<Span> passes) {
    return joined(all, passes, 0);
  }

  private static List<Span> joined(List<Span> all, Predicate<Span> passes, long longestBreak) {
    List<Span> joined = new ArrayList<>();
    for (Span span : all) {
      if (passes.test(span)) {
        boolean follows = !joined.isEmpty() && span.from() - joined.getLast().to() <= longestBreak;
        joined.add(follows ? joined.removeLast().and(span) : span);
      }
    }
    return joined;
  }

  /** In whole seconds, so that the report's times and lengths add up. */
  private static Optional<Spell> within(Spell hours, long from, long to) {
    long start = Math.max(from, hours.from().toEpochMilli()) / 1000;
    long end = Math.min(to, hours.to().toEpochMilli()) / 1000;
    return start < end
        ? Optional.of(new Spell(Instant.ofEpochSecond(start), Instant.ofEpochSecond(end)))
        : Optional.empty();
  }

  @Override
  public synchronized void close() {
    try (log) {
      if (open != null) {
        store(open);
        open = null;
      }
    }
  }
}
