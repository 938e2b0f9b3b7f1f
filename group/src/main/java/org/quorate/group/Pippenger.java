package org.quorate.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One large sum over public points and scalars, by a bucket method that has no buckets to update.
 * Scratch space for one thread.
 *
 * <p>Each lane takes one window of every scalar, and adds the points to a running sum in order of
 * falling digit. The running sum just after the last point with digit b or more is a snapshot, and
 * the snapshots for b = 1, 2, ... add up to the window's total, since a point with digit d is in d
 * of them. So an addition only gathers its addend, and never gathers or scatters a sum.
 */
final class Pippenger<E> {
  /** Terms taken at a time, so that their rows stay in a 1 MiB cache. */
  static final int MAX_TERMS = 4096;

  /** The {@link Digits#publicLength} of a batch coefficient. */
  private static final int SHORT_BITS = 128;

  private static final int MAX_WIDTH = 12;

  /** Taking and adding a snapshot costs about as much as this many terms. */
  private static final int SNAPSHOT_COST = 2;

  /** A row is Y + X, Y - X, 2dT and -2dT, so flipping the lowest bit of an index negates it. */
  private static final int ROW = 4;

  private final Field<E> field;
  private final Edwards<E> edwards;
  private final Extended<E> running;
  private final Extended<E> snapshot;

  /** The terms that the arrays have room for. */
  final int capacity;

  private final E rows;
  private final E snapshots;

  /** Per lane, the row index of each addend, in order of falling digit. */
  private final int[][] order;

  /** Per lane, how many addends have at least each digit. */
  private final int[][] atLeast;

  /** Per lane, each term's digit. */
  private final short[][] digits;

  /** The width of the windows at hand, and their largest digit. */
  private int width;

  private int maxDigit;

  Pippenger(Backend<E> backend, int capacity) {
    this.capacity = capacity;
    field = backend.field;
    edwards = new Edwards<>(backend);
    running = new Extended<>(backend);
    snapshot = new Extended<>(backend);
    int mostSnapshots = 1 << (widths(capacity)[0] - 1);
    rows = field.allocate(capacity * ROW * field.limbs);
    snapshots = field.createTable(4 * mostSnapshots);
    order = new int[field.lanes][capacity];
    atLeast = new int[field.lanes][mostSnapshots + 1];
    digits = new short[field.lanes][capacity];
  }

  static <E> Point evaluate(Backend<E> backend, List<ScaledPoint> terms) {
    int chunks = Math.ceilDiv(terms.size(), MAX_TERMS);
    List<Point> parts = new ArrayList<>(chunks);
    for (long chunk = 0; chunk < chunks; chunk++) {
      int from = (int) (chunk * terms.size() / chunks);
      int to = (int) ((chunk + 1) * terms.size() / chunks);
      parts.add(backend.scratch().pippenger(to - from).sum(terms.subList(from, to)));
    }
    return Point.sum(parts);
  }

  /** The cheapest widths for the passes over half of the bits, with the widest first. */
  private int[] widths(int terms) {
    int bits = Math.ceilDiv(SHORT_BITS, field.lanes);
    int[] best = {};
    long bestCost = Long.MAX_VALUE;
    for (int passes = Math.ceilDiv(bits, MAX_WIDTH); passes <= bits / 2; passes++) {
      int[] widths = new int[passes];
      long cost = 0;
      for (int pass = 0; pass < passes; pass++) {
        widths[pass] = Math.ceilDiv(bits - pass, passes);
        cost += terms + (SNAPSHOT_COST << (widths[pass] - 1));
      }
      if (cost >= bestCost) {
        break;
      }
      best = widths;
      bestCost = cost;
    }
    return best;
  }

  private Point sum(List<ScaledPoint> unsorted) {
    // The long terms come first, and only they have an upper half.
    ScaledPoint[] terms = new ScaledPoint[unsorted.size()];
    int longCount = 0;
    int back = terms.length;
    for (ScaledPoint term : unsorted) {
      terms[term.scalar().publicLength() > SHORT_BITS ? longCount++ : --back] = term;
    }
    fillRows(terms);

    List<long[]> windows = new ArrayList<>();
    List<Integer> windowWidths = new ArrayList<>();
    int position = 0;
    for (int count : longCount == 0 ? List.of(terms.length) : List.of(terms.length, longCount)) {
      for (int passWidth : widths(count)) {
        width = passWidth;
        maxDigit = 1 << (width - 1);
        addWindows(terms, count, position);
        for (int lane = 0; lane < field.lanes; lane++, position += width) {
          windows.add(running.get(lane));
          windowWidths.add(width);
        }
      }
    }
    return Point.horner(windows, windowWidths::get);
  }

  /** Leaves a window's total in each lane of {@link #running}, from bit {@code position} on. */
  private void addWindows(ScaledPoint[] terms, int count, int position) {
    readDigits(terms, count, position);
    int steps = 0;
    for (int lane = 0; lane < field.lanes; lane++) {
      sort(lane, count);
      steps = Math.max(steps, atLeast[lane][1]);
    }
    takeSnapshots(steps);
    addSnapshots();
  }

  private void fillRows(ScaledPoint[] terms) {
    Point[] points = new Point[terms.length];
    Arrays.setAll(points, i -> terms[i].point());
    long[][] affine = Point.affineCoordinates(points);
    E negatedT = snapshot.t;
    for (int first = 0; first < terms.length; first += field.lanes) {
      int count = Math.min(field.lanes, terms.length - first);
      for (int lane = 0; lane < count; lane++) {
        field.put(running.x, lane, affine[first + lane], Extended.X);
        field.put(running.y, lane, affine[first + lane], Extended.Y);
      }
      field.multiply(running.t, running.x, running.y);
      edwards.prepare(running);
      field.negate(negatedT, edwards.scaledT);
      for (int lane = 0; lane < count; lane++) {
        int at = (first + lane) * ROW * field.limbs;
        field.scatter(rows, at, 1, edwards.plus, lane);
        field.scatter(rows, at + field.limbs, 1, edwards.minus, lane);
        field.scatter(rows, at + 2 * field.limbs, 1, edwards.scaledT, lane);
        field.scatter(rows, at + 3 * field.limbs, 1, negatedT, lane);
      }
    }
  }

  /** The lanes take the windows from {@code position} on. Each scalar is visited once. */
  private void readDigits(ScaledPoint[] terms, int count, int position) {
    for (int i = count - 1; i >= 0; i--) {
      Digits scalar = terms[i].scalar();
      for (int lane = 0; lane < digits.length; lane++) {
        digits[lane][i] = (short) scalar.at(position + lane * width, width);
      }
    }
  }

  /** Counting-sorts the first {@code count} terms by one lane's digit. */
  private void sort(int lane, int count) {
    short[] own = digits[lane];
    int[] next = atLeast[lane];
    Arrays.fill(next, 0, maxDigit + 1, 0);
    for (int i = 0; i < count; i++) {
      next[Math.abs(own[i])]++;
    }
    int larger = 0;
    for (int digit = maxDigit; digit >= 0; digit--) {
      int equal = next[digit];
      next[digit] = larger;
      larger += equal;
    }
    int[] sorted = order[lane];
    for (int i = 0; i < count; i++) {
      sorted[next[Math.abs(own[i])]++] = ROW * i + (own[i] >>> 31);
    }
  }

  /** A lane that ends early goes on to add its zero digits, which no snapshot sees. */
  private void takeSnapshots(int steps) {
    int[] due = new int[field.lanes];
    int[] plus = new int[field.lanes];
    int[] minus = new int[field.lanes];
    int[] scaledT = new int[field.lanes];
    Arrays.fill(due, maxDigit);
    running.setIdentity();
    takeDueSnapshots(due, 0);
    for (int step = 0; step < steps; step++) {
      for (int lane = 0; lane < field.lanes; lane++) {
        int row = order[lane][step];
        plus[lane] = row * field.limbs;
        minus[lane] = (row ^ 1) * field.limbs;
        scaledT[lane] = (row + 2) * field.limbs;
      }
      field.gather(edwards.scaledT, rows, scaledT);
      field.gather(edwards.plus, rows, plus);
      field.gather(edwards.minus, rows, minus);
      edwards.addAffine(running);
      takeDueSnapshots(due, step + 1);
    }
  }

  private void takeDueSnapshots(int[] due, int added) {
    for (int lane = 0; lane < field.lanes; lane++) {
      while (due[lane] > 0 && atLeast[lane][due[lane]] == added) {
        running.copyLaneTo(snapshots, --due[lane], lane, lane);
      }
    }
  }

  private void addSnapshots() {
    running.load(snapshots, 0);
    for (int i = 1; i < maxDigit; i++) {
      snapshot.load(snapshots, i);
      edwards.add(running, snapshot);
    }
  }
}
