package org.quorate.lab.crowd;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.quorate.lab.crowd.Counts.Count;
import org.quorate.lab.crowd.CrowdMember.Story;

/** The figures of a finished run. Members whose credentials are not active are left out. */
final class CrowdFigures {
  /** Receipts are counted over this many seconds, for the worst rate. */
  private static final int SPAN = 5;

  private final Crowd crowd;
  private final List<Story> byCast;
  private final int[] receiptsBySecond;

  CrowdFigures(Crowd crowd) {
    this.crowd = crowd;
    byCast =
        crowd.stories.stream()
            .filter(story -> !story.spare)
            .sorted(Comparator.comparingInt(story -> story.castAt))
            .toList();
    receiptsBySecond = new int[crowd.now() / 1_000 + 1];
    byCast.stream().filter(s -> s.receipt).forEach(s -> receiptsBySecond[s.doneAt / 1_000]++);
  }

  long count(Count count) {
    return crowd.counts.get(count);
  }

  int members() {
    return byCast.size();
  }

  int receipts() {
    return Arrays.stream(receiptsBySecond).sum();
  }

  double perBallot(Count count) {
    return (double) count(count) / receipts();
  }

  /** Members with no answer at the end, and those with a counted ballot and no receipt. */
  long lost() {
    return IntStream.range(0, crowd.stories.size())
        .filter(
            member -> {
              Story story = crowd.stories.get(member);
              return !story.spare
                  && (story.doneAt < 0 || story.receipt != crowd.board.counted.get(member));
            })
        .count();
  }

  int mostConnections() {
    return byCast.stream().mapToInt(story -> story.connections).max().orElse(0);
  }

  int mostConnectionsInTenMinutes() {
    return byCast.stream().mapToInt(story -> story.inTenMinutes).max().orElse(0);
  }

  /** When the last member had her answer. */
  int lastAnswer() {
    return byCast.stream().mapToInt(this::doneAt).max().orElse(0);
  }

  int firstReceiptFrom(int time) {
    return byCast.stream()
        .filter(story -> story.receipt && story.doneAt >= time + crowd.setting.boardLatency)
        .mapToInt(story -> story.doneAt)
        .min()
        .orElse(Setting.NEVER);
  }

  /** A quantile of the wait from Cast, among those who pressed it in that window. */
  int waited(String window, double quantile) {
    Setting.Window when = window(window);
    return waited(byCast, when.from(), when.to(), quantile);
  }

  private int waited(List<Story> those, int from, int to, double quantile) {
    int[] waits =
        those.stream()
            .filter(story -> story.castAt >= from && story.castAt < to)
            .mapToInt(story -> Math.max(0, doneAt(story) - story.castAt))
            .sorted()
            .toArray();
    return waits.length == 0 ? 0 : waits[(int) (quantile * (waits.length - 1))];
  }

  /** The highest value of a quantile of these members' waits, over any 5 s of pressing Cast. */
  int worst(Predicate<Story> who, double quantile) {
    List<Story> those = byCast.stream().filter(who).toList();
    return IntStream.rangeClosed(0, those.isEmpty() ? 0 : those.getLast().castAt / 1_000)
        .map(second -> waited(those, second * 1_000, (second + SPAN) * 1_000, quantile))
        .max()
        .orElseThrow();
  }

  /**
   * Receipts a second as a share of capacity, over each few seconds in which a backlog of at least
   * as many seconds' work lasted.
   */
  double[] sharesInBacklog() {
    int[] backlog = new int[receiptsBySecond.length + 1];
    for (Story story : byCast) {
      if (story.castAt < doneAt(story)) {
        backlog[story.castAt / 1_000]++;
        backlog[doneAt(story) / 1_000]--;
      }
    }
    Arrays.parallelPrefix(backlog, Integer::sum);
    int end = Math.min(backlog.length - 1, crowd.closedAt / 1_000) - SPAN;
    return IntStream.range(crowd.setting.servesFrom / 1_000, end)
        .filter(second -> backlog[second] >= SPAN * crowd.setting.capacity())
        .mapToDouble(second -> shareOfCapacity(second + 1, second + 1 + SPAN))
        .toArray();
  }

  /** The share who waited at most twice what strict order at capacity gives, and 5 s more. */
  double fairlyServed() {
    double served = 0;
    int servesFrom = crowd.setting.servesFrom;
    int fair = 0;
    for (Story story : byCast) {
      boolean inOutage = story.castAt < servesFrom && doneAt(story) >= servesFrom;
      served =
          Math.max(served, inOutage ? servesFrom : story.castAt) + 1_000 / crowd.setting.capacity();
      fair += doneAt(story) - story.castAt <= 2 * (served - story.castAt) + 5_000 ? 1 : 0;
    }
    return (double) fair / byCast.size();
  }

  List<String> report() {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%,d members, %,d receipts, %,d lost. Capacity %,.0f a second. Last answer at %.1f s.",
            byCast.size(),
            receipts(),
            lost(),
            crowd.setting.capacity(),
            lastAnswer() / 1e3));
    StringBuilder each = new StringBuilder("For each ballot:");
    for (Count count : Count.values()) {
      String name = count.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      each.append(
          count(count) == 0 ? "" : String.format(Locale.ROOT, " %.3g %s,", perBallot(count), name));
    }
    lines.add(
        each + String.format(Locale.ROOT, " %.2f ms of CPU.", crowd.work() / 1e3 / receipts()));
    lines.add(
        String.format(
            Locale.ROOT,
            "Slots not fresh: %,d, of healthy authorities %,d. Most connections of a member: %d, and"
                + " in ten minutes %d.",
            count(Count.ABSENT_SLOTS),
            count(Count.HEALTHY_ABSENT_SLOTS),
            mostConnections(),
            mostConnectionsInTenMinutes()));
    var shares = Arrays.stream(sharesInBacklog()).summaryStatistics();
    if (shares.getCount() > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "In %d s of backlog: %.0f%% of capacity, and %.0f%% in the worst %d s. In fair time:"
                  + " %.1f%%.",
              shares.getCount(),
              100 * shares.getAverage(),
              100 * shares.getMin(),
              SPAN,
              100 * fairlyServed()));
      lines.add(
          String.format(
              Locale.ROOT, "Percent of capacity in each %d s: %s", SPAN, percentOfCapacity()));
    }
    if (crowd.closedAt != Setting.NEVER) {
      lines.add(String.format(Locale.ROOT, "The board closed at %.1f s.", crowd.closedAt / 1e3));
    }
    if (crowd.addedInUseAt != Setting.NEVER) {
      lines.add("An added server first let a member in at " + crowd.addedInUseAt + " ms.");
    }
    if (crowd.setting.hastyShare > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "p99 of the worst 5 s: all %,d, reviewing %,d, hasty %,d. Longest wait %,d ms.",
              worst(_ -> true, 0.99),
              worst(story -> !story.isHasty(), 0.99),
              worst(Story::isHasty, 0.99),
              worst(_ -> true, 1)));
    }
    for (Setting.Window window : crowd.setting.windows) {
      String name = window.name();
      lines.add(
          String.format(
              Locale.ROOT,
              "  %-36s p50 %,7d  p99 %,7d  longest %,7d  first receipt %,6d ms",
              name,
              waited(name, 0.5),
              waited(name, 0.99),
              waited(name, 1),
              firstReceiptFrom(window.from()) - window.from()));
    }
    return lines;
  }

  /** Receipts in a time as a share of what capacity would give. */
  double shareOfCapacity(int fromSecond, int toSecond) {
    int receipts = Arrays.stream(receiptsBySecond, fromSecond, toSecond).sum();
    return receipts / crowd.setting.capacity() / (toSecond - fromSecond);
  }

  private List<Long> percentOfCapacity() {
    return IntStream.range(crowd.setting.servesFrom / 1_000 / SPAN, receiptsBySecond.length / SPAN)
        .mapToObj(i -> Math.round(100 * shareOfCapacity(i * SPAN, (i + 1) * SPAN)))
        .toList();
  }

  private Setting.Window window(String name) {
    return crowd.setting.windows.stream()
        .filter(window -> window.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private int doneAt(Story story) {
    return story.doneAt < 0 ? crowd.now() : story.doneAt;
  }
}
