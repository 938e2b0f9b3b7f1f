package org.quorate.replica.duty;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.quorate.boardclient.posting.Duty;

/**
 * Names as few of a replica's workers as its ballots need. The list follows from the workers'
 * latest reports, so an overload leaves nothing behind. Times are in milliseconds. Thread-safe.
 */
public final class DutyRoster {
  /** A worker reports with each poll of the feed, which is answered within a second. */
  static final long SILENT_MS = 1500;

  /** A worker that has just come, or come back, is passed over for this long: it may be cold. */
  static final long NEW_MS = 60_000;

  /** Workers that came within this of the first are not new beside it. */
  static final long TOGETHER_MS = 5000;

  /** The duty covers the highest rate of this span, so that it does not flap. */
  static final long PEAK_MS = 3000;

  private static final long FRESH_MS = 100;

  /** {@code since} is when its unbroken run of fit reports began. */
  private record Report(WorkerLoad load, long at, long since) {}

  private record Rate(long perSecond, long at) {}

  private enum Standing {
    SEASONED,
    NEW,
    UNFIT
  }

  private final int replica;
  private final int replicas;
  private final IntSupplier workers;
  private final Map<Integer, Report> reports = new HashMap<>();
  private final Deque<Rate> rates = new ArrayDeque<>();
  private List<Integer> onDuty = List.of();

  /** {@code workers} tells how many the replica has, which may grow. */
  public DutyRoster(int replica, int replicas, IntSupplier workers) {
    this.replica = replica;
    this.replicas = replicas;
    this.workers = workers;
  }

  public synchronized void report(WorkerLoad load, long now) {
    if (load.worker() < workers.getAsInt()) {
      Report last = reports.get(load.worker());
      boolean goesOn = last != null && last.load().fit() && now - last.at() <= SILENT_MS;
      long since = last != null && goesOn ? last.since() : now;
      reports.put(load.worker(), new Report(load, now, since));
    }
  }

  /** The workers' numbers, from 0. There are none while no worker reports. */
  public synchronized List<Integer> onDuty(long now) {
    if (rates.isEmpty() || now - rates.getLast().at() >= FRESH_MS) {
      reports.values().removeIf(report -> now - report.at() > SILENT_MS);
      rates.add(new Rate(reports.values().stream().mapToLong(one -> one.load().rate()).sum(), now));
      rates.removeIf(rate -> now - rate.at() > PEAK_MS);
      onDuty = choose(rates.stream().mapToLong(Rate::perSecond).max().orElseThrow(), now);
    }
    return onDuty;
  }

  private List<Integer> choose(long rate, long now) {
    List<Integer> chosen = new ArrayList<>();
    long left = rate;
    for (WorkerLoad load : inOrder(now)) {
      if (chosen.isEmpty() || (left > 0 && load.fit() && chosen.size() < Duty.MOST_WORKERS)) {
        chosen.add(load.worker());
        left -= load.capacity();
      }
    }
    return List.copyOf(chosen);
  }

  private List<WorkerLoad> inOrder(long now) {
    long first =
        reports.values().stream()
            .filter(report -> report.load().fit())
            .mapToLong(Report::since)
            .min()
            .orElse(now);
    long newAfter = Math.max(first + TOGETHER_MS, now - NEW_MS);
    int count = workers.getAsInt();
    return IntStream.range(0, count)
        .mapToObj(rank -> reports.get(Duty.worker(rank, replica, replicas, count)))
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(report -> standing(report, newAfter)))
        .map(Report::load)
        .toList();
  }

  private static Standing standing(Report report, long newAfter) {
    if (!report.load().fit()) {
      return Standing.UNFIT;
    }
    return report.since() > newAfter ? Standing.NEW : Standing.SEASONED;
  }
}
