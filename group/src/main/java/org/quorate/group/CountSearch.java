package org.quorate.group;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the counts that a point holds. The point is a multiple of the base point, and the multiple
 * has one count in each digit. The search takes variable time, so the points must be public. Every
 * answer is confirmed by a multiplication. Thread-safe. See journal/finding-the-counts.md.
 */
public final class CountSearch {
  /** The most bits that all the digits of one point may take. */
  public static final int MOST_BITS = 52;

  /** Below this range, a search with no table takes well under a second. */
  private static final long RANGE_WORTH_A_TABLE = 1L << 37;

  /** From this many steps on, the vector code repays its warm-up. */
  private static final double STEPS_WORTH_A_WARM_UP = 2e6;

  /** A point with this many digits, none of which is above {@code most}. */
  public record Target(Point total, int digits, long most) {}

  /** Targets that are alike enough to share one table. */
  private record Kind(int digits, int bitsOfMost) {
    static Kind of(Target target) {
      return new Kind(target.digits, Long.SIZE - Long.numberOfLeadingZeros(target.most));
    }
  }

  private final int bits;
  private final int digits;
  private final long most;
  private final long nameMask;
  private final KangarooSearch prepared;

  /** A search for up to {@code digits} digits of {@code bits} bits, none above {@code most}. */
  public CountSearch(int bits, int digits, long most) {
    this(bits, digits, most, -1);
  }

  /** With a short {@code nameMask}, many points share a name. */
  CountSearch(int bits, int digits, long most, long nameMask) {
    if (bits < 1 || digits < 1 || digits > MOST_BITS / bits || most >> bits != 0) {
      throw new IllegalArgumentException(
          "cannot search " + digits + " digits of " + bits + " bits for counts up to " + most);
    }
    this.bits = bits;
    this.digits = digits;
    this.most = most;
    this.nameMask = nameMask;
    prepared = new KangarooSearch(range(digits, most), nameMask);
  }

  /**
   * Builds a table that shortens later searches, on the calling thread, until it is whole or {@code
   * stop} says so. A later call goes on from there. It returns at once for a small range. No search
   * waits for it: each uses what is there.
   */
  public void prepare(BooleanSupplier stop) {
    if (range(digits, most) > RANGE_WORTH_A_TABLE) {
      Group.warmUp();
      prepared.tame(prepared.preparedSteps(), stop);
    }
  }

  /**
   * Returns each target's multiple, or nothing if no multiple fits its digits. It then takes some
   * tens of times as long.
   *
   * @throws CancellationException if this thread is interrupted
   */
  public List<OptionalLong> find(List<Target> targets, int threads) {
    for (Target target : targets) {
      if (target.digits < 1 || target.digits > digits || target.most < 0 || target.most > most) {
        throw new IllegalArgumentException("a target is outside this search's range");
      }
    }
    List<OptionalLong> found =
        new ArrayList<>(Collections.nCopies(targets.size(), OptionalLong.empty()));
    for (List<Integer> alike :
        IntStream.range(0, targets.size())
            .boxed()
            .collect(Collectors.groupingBy(index -> Kind.of(targets.get(index))))
            .values()) {
      Unknowns unknowns = findAlike(alike.stream().map(targets::get).toList(), threads);
      for (int i = 0; i < alike.size(); i++) {
        OptionalLong multiple = unknowns.logarithm(i);
        if (multiple.isPresent() && fits(multiple.getAsLong(), targets.get(alike.get(i)))) {
          found.set(alike.get(i), multiple);
        }
      }
    }
    return found;
  }

  /** Uses whichever method expects the fewest steps. */
  private Unknowns findAlike(List<Target> targets, int threads) {
    int count = targets.size();
    int used = targets.getFirst().digits;
    long largest = targets.stream().mapToLong(Target::most).max().orElseThrow();
    GridSearch grid = new GridSearch(bits, used, largest, count);
    KangarooSearch fitted = new KangarooSearch(range(used, largest), nameMask);
    KangarooSearch kangaroos = fitted.cost(count) < prepared.cost(count) ? fitted : prepared;
    if (Math.min(grid.cost(), kangaroos.cost(count)) > STEPS_WORTH_A_WARM_UP) {
      Group.warmUp();
    }
    Unknowns unknowns = new Unknowns(targets.stream().map(Target::total).toList());
    if (grid.cost() <= kangaroos.cost(count)) {
      grid.find(unknowns, nameMask, threads);
    } else {
      kangaroos.find(unknowns, threads);
    }
    if (unknowns.areAbandoned()) {
      throw new CancellationException("the search for the counts was interrupted");
    }
    return unknowns;
  }

  private long range(int used, long largest) {
    return (largest + 1) << (bits * (used - 1));
  }

  private boolean fits(long multiple, Target target) {
    return multiple >> (bits * target.digits) == 0
        && IntStream.range(0, target.digits)
            .allMatch(k -> (multiple >> (bits * k) & ((1L << bits) - 1)) <= target.most);
  }
}
