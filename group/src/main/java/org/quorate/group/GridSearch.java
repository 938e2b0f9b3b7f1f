package org.quorate.group;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Shanks's baby and giant steps, over the numbers whose every digit is small. It skips the gaps
 * between digits, so it suits small elections and small groups of a large one.
 */
final class GridSearch {
  /** Their table takes 32 MB. */
  private static final int MOST_BABIES = 1 << 20;

  /** A run begins with a multiplication, which this many steps make a small part of it. */
  private static final int LONGEST_RUN = 1024;

  /** Counts like an odometer: wheel k has {@code counts[k]} places, each {@code units[k]} more. */
  private record Wheels(long[] units, long[] counts) {
    long size() {
      return LongStream.of(counts).reduce(1, Math::multiplyExact);
    }

    long value(long index) {
      long value = 0;
      for (int k = 0; k < counts.length; index /= counts[k++]) {
        value += index % counts[k] * units[k];
      }
      return value;
    }

    /** The highest wheel that turns after this index. */
    int turning(long index) {
      int k = 0;
      while (k < counts.length - 1 && index % counts[k] == counts[k] - 1) {
        index /= counts[k++];
      }
      return k;
    }

    /** What the value gains when each wheel is the highest that turns. */
    long[] strides() {
      long[] strides = new long[counts.length];
      long below = 0;
      for (int k = 0; k < counts.length; k++) {
        strides[k] = units[k] - below;
        below += (counts[k] - 1) * units[k];
      }
      return strides;
    }
  }

  /** One walker's share: consecutive indexes, from an origin. */
  private record Run(int origin, long first) {}

  private interface Visitor {
    void visit(int origin, long name, long value);
  }

  private final Wheels babies;

  /** Negative, so that a point plus a giant step is a baby step. */
  private final Wheels giants;

  private final int points;

  /** A search for this many points, whose digits of {@code bits} bits are at most {@code most}. */
  GridSearch(int bits, int digits, long most, int points) {
    this.points = points;
    long[] babyUnits = new long[digits];
    long[] babyCounts = new long[digits];
    long[] giantUnits = new long[digits];
    long[] giantCounts = new long[digits];
    double room = Math.min(MOST_BABIES, Math.sqrt(points * Math.pow(most + 1.0, digits)));
    for (int k = 0; k < digits; k++) {
      babyUnits[k] = 1L << (bits * k);
      babyCounts[k] = Math.clamp((long) room, 1, most + 1);
      giantUnits[k] = -babyCounts[k] * babyUnits[k];
      giantCounts[k] = Math.ceilDiv(most + 1, babyCounts[k]);
      room /= babyCounts[k];
    }
    babies = new Wheels(babyUnits, babyCounts);
    giants = new Wheels(giantUnits, giantCounts);
  }

  /** The most steps that {@link #find} takes. */
  double cost() {
    return babies.size() + (double) points * giants.size();
  }

  void find(Unknowns unknowns, long nameMask, int threads) {
    NameTable table = new NameTable(nameMask);
    Unknowns zero = new Unknowns(List.of(Point.IDENTITY));
    walk(babies, zero, 1, (_, name, value) -> table.add(name, value));
    walk(
        giants,
        unknowns,
        threads,
        (origin, name, value) -> table.forEach(name, baby -> unknowns.guess(origin, baby - value)));
  }

  /** Visits each origin plus each value of the wheels, but may skip an origin once it is found. */
  private static void walk(Wheels wheels, Unknowns origins, int threads, Visitor visitor) {
    long steps = Math.multiplyExact(wheels.size(), origins.size());
    long length = Math.min(wheels.size(), Math.clamp(steps / Herd.USUAL_SIZE, 16, LONGEST_RUN));
    long runs = Math.ceilDiv(wheels.size(), length) * origins.size();
    AtomicLong next = new AtomicLong();
    IntStream.range(0, (int) Math.min(threads, Math.ceilDiv(runs, Herd.USUAL_SIZE)))
        .parallel()
        .forEach(
            _ -> {
              Herd<?> herd = Herd.of((int) Math.min(runs, Herd.USUAL_SIZE), wheels.strides());
              Run[] taken;
              do {
                taken =
                    LongStream.generate(next::getAndIncrement)
                        .takeWhile(run -> run < runs)
                        .mapToObj(
                            run ->
                                new Run(
                                    (int) (run % origins.size()), run / origins.size() * length))
                        .filter(run -> !origins.isFound(run.origin))
                        .limit(herd.size)
                        .toArray(Run[]::new);
                walkRuns(herd, wheels, origins, taken, length, visitor);
              } while (taken.length == herd.size && !origins.areAbandoned());
            });
  }

  private static void walkRuns(
      Herd<?> herd, Wheels wheels, Unknowns origins, Run[] runs, long length, Visitor visitor) {
    long[] values = new long[runs.length];
    for (int w = 0; w < runs.length; w++) {
      values[w] = wheels.value(runs[w].first);
    }
    Point[] starts = Herd.multiples(values);
    for (int w = 0; w < runs.length; w++) {
      herd.place(w, origins.point(runs[w].origin).add(starts[w]));
    }
    long size = wheels.size();
    long[] strides = wheels.strides();
    int[] strideOf = new int[herd.size];
    for (long step = 0; step < length && runs.length > 0; step++) {
      herd.name();
      for (int w = 0; w < runs.length; w++) {
        long index = runs[w].first + step;
        if (index < size) {
          visitor.visit(runs[w].origin, herd.names[w], values[w]);
          strideOf[w] = wheels.turning(index);
          values[w] += strides[strideOf[w]];
        }
      }
      herd.step(strideOf);
    }
  }
}
