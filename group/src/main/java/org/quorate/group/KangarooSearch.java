package org.quorate.group;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Pollard's kangaroos with a table, after Bernstein and Lange, for logarithms below a large range.
 *
 * <p>A walker's next jump follows from its point, so two that meet stay together. <i>Tame</i> ones
 * know their logarithms, and leave them in the table at <i>distinguished</i> points, which are one
 * in a few hundred. A <i>wild</i> one starts from an unknown point, and learns its logarithm when
 * it reaches such a point. Each of its steps meets a tame track with a chance of the tame steps
 * over the range, so work on the table beforehand shortens every later search. Thread-safe.
 */
final class KangarooSearch {
  private static final int JUMPS = 256;

  /** A smaller range would leave too few lengths of jump. */
  private static final long LEAST_RANGE = 1L << 32;

  /** A walker starts afresh at one distinguished point in so many. */
  private static final int POINTS_IN_A_WALK = 16;

  /** A search that has taken this many times its expected steps has nothing to find. */
  private static final int PATIENCE = 64;

  private final long range;

  /** One point in this many is distinguished. It is a power of two. */
  private final long spacing;

  private final long[] jumps;

  /** Guarded by itself. */
  private final NameTable table;

  private final AtomicLong tameSteps = new AtomicLong();

  /** Guarded by itself. It is seeded, so that a search on one thread can be repeated. */
  private final SplittableRandom seeds = new SplittableRandom(1);

  KangarooSearch(long range, long nameMask) {
    this.range = Math.max(range, LEAST_RANGE);
    spacing = Math.max(512, Long.highestOneBit(preparedSteps() >> 19));
    // A walk covers about a 128th of the range.
    jumps = seeds.longs(JUMPS, 1, this.range / (64 * POINTS_IN_A_WALK * spacing)).toArray();
    table = new NameTable(nameMask);
  }

  /** The tame steps after which one point takes about half a million, within reason. */
  long preparedSteps() {
    return Math.clamp(range >> 19, 8 * (long) Math.sqrt((double) range), 1L << 31);
  }

  /** The steps that {@link #find} is expected to take for this many points. */
  double cost(int points) {
    long tame = tameStepsFor(points);
    return tame - tameSteps.get() + wildSteps(points, tame);
  }

  private long tameStepsFor(int points) {
    return Math.max(tameSteps.get(), (long) Math.sqrt((double) points * range));
  }

  private double wildSteps(int points, long tame) {
    return points * ((double) range / tame + spacing) + Herd.USUAL_SIZE * spacing;
  }

  /** Adds to the table until it holds {@code steps} tame steps, or until it is told to stop. */
  void tame(long steps, BooleanSupplier stop) {
    if (tameSteps.get() >= steps) {
      return;
    }
    Walkers walkers = new Walkers(new Unknowns(List.of(Point.IDENTITY)), range + range / 16);
    while (tameSteps.get() < steps && !stop.getAsBoolean()) {
      walkers.step(
          (_, name, distance) -> {
            tameSteps.addAndGet(spacing);
            synchronized (table) {
              return table.add(name, distance);
            }
          });
    }
  }

  void find(Unknowns unknowns, int threads) {
    long tame = tameStepsFor(unknowns.size());
    IntStream.range(0, threads).parallel().forEach(_ -> tame(tame, unknowns::areAbandoned));
    AtomicLong allowed = new AtomicLong((long) (PATIENCE * wildSteps(unknowns.size(), tame)));
    IntStream.range(0, threads).parallel().forEach(_ -> hunt(unknowns, allowed));
  }

  private void hunt(Unknowns unknowns, AtomicLong allowed) {
    Walkers walkers = new Walkers(unknowns, range / 32);
    while (!unknowns.allFound() && allowed.get() > 0 && !unknowns.areAbandoned()) {
      walkers.step(
          (origin, name, distance) -> {
            allowed.addAndGet(-spacing);
            synchronized (table) {
              table.forEach(name, tame -> unknowns.guess(origin, tame - distance));
            }
            return !unknowns.isFound(origin);
          });
    }
  }

  private interface Arrival {
    /** Returns whether the walker's further steps are of any use. */
    boolean at(int origin, long name, long distance);
  }

  /** One thread's walkers. Each starts a random distance past an origin that is not found yet. */
  private final class Walkers {
    private final Herd<?> herd = Herd.of(Herd.USUAL_SIZE, jumps);
    private final int[] originOf = new int[herd.size];
    private final int[] jumpOf = new int[herd.size];
    private final long[] distances;
    private final Unknowns origins;
    private final long furthestStart;
    private final SplittableRandom random;

    Walkers(Unknowns origins, long furthestStart) {
      this.origins = origins;
      this.furthestStart = furthestStart;
      synchronized (seeds) {
        random = seeds.split();
      }
      distances = random.longs(herd.size, 0, furthestStart).toArray();
      Point[] starts = Herd.multiples(distances);
      for (int w = 0; w < herd.size; w++) {
        place(w, starts[w]);
      }
    }

    private void place(int walker, Point start) {
      int origin = random.nextInt(origins.size());
      for (int tries = 0; tries < origins.size() && origins.isFound(origin); tries++) {
        origin = (origin + 1) % origins.size();
      }
      originOf[walker] = origin;
      herd.place(walker, origins.point(origin).add(start));
    }

    void step(Arrival arrival) {
      herd.name();
      for (int w = 0; w < herd.size; w++) {
        boolean distinguished = (herd.otherBits[w] & (spacing - 1)) == 0;
        if (distinguished
            && (!arrival.at(originOf[w], herd.names[w], distances[w])
                || random.nextInt(POINTS_IN_A_WALK) == 0)) {
          distances[w] = random.nextLong(furthestStart);
          place(w, Herd.multiples(distances[w])[0]);
        }
        jumpOf[w] = (int) (herd.otherBits[w] >> 32) & (JUMPS - 1);
        distances[w] += jumps[jumpOf[w]];
      }
      herd.step(jumpOf);
    }
  }
}
