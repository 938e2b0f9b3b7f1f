package org.quorate.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One large sum over public points and scalars, by a bucket method that has no buckets to update.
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

  /** The terms, with the {@link #longCount} long ones first. */
  private final ScaledPoint[] terms;

  private final int longCount;
  private final int width;
  private final int maxDigit;
  private final E rows;
  private final E snapshots;

  /** Per lane, the row index of each addend, in order of falling digit. */
  private final int[][] order;

  /** Per lane, how many addends have at least each digit. */
  private final int[][] atLeast;

  /** Per lane, each term's digit. */
  private final short[][] digits;

  private Pippenger(Backend<E> backend, List<ScaledPoint> unsorted) {
    field = backend.field;
    edwards = new Edwards<>(backend);
    running = new Extended<>(backend);
    snapshot = new Extended<>(backend);
    terms = new ScaledPoint[unsorted.size()];
    int front = 0;
    int back = terms.length;
    for (ScaledPoint term : unsorted) {
      terms[term.scalar().publicLength() > SHORT_BITS ? front++ : --back] = term;
    }
    longCount = front;
    width = cheapestWidth();
    maxDigit = 1 << (width - 1);
    rows = field.allocate(terms.length * ROW * field.limbs);
    snapshots = field.createTable(4 * maxDigit);
    order = new int[field.lanes][terms.length];
    atLeast = new int[field.lanes][maxDigit + 2];
    digits = new short[field.lanes][terms.length];
  }

  static <E> Point evaluate(Backend<E> backend, List<ScaledPoint> terms) {
    int chunks = Math.ceilDiv(terms.size(), MAX_TERMS);
    Point total = Point.IDENTITY;
    for (long chunk = 0; chunk < chunks; chunk++) {
      int from = (int) (chunk * terms.size() / chunks);
      int to = (int) ((chunk + 1) * terms.size() / chunks);
      total = total.add(new Pippenger<>(backend, terms.subList(from, to)).sum());
    }
    return total;
  }

  /** Returns how many terms can have a digit at or past this bit. */
  private int termsFrom(int position) {
    return position < SHORT_BITS ? terms.length : position < Digits.BITS ? longCount : 0;
  }

  private int cheapestWidth() {
    int best = 1;
    long bestCost = Long.MAX_VALUE;
    for (int bits = 2; bits <= MAX_WIDTH; bits++) {
      long cost = 0;
      for (int position = 0; termsFrom(position) > 0; position += bits * field.lanes) {
        cost += termsFrom(position) + (SNAPSHOT_COST << (bits - 1));
      }
      if (cost < bestCost) {
        best = bits;
        bestCost = cost;
      }
    }
    return best;
  }

  private Point sum() {
    fillRows();
    List<long[]> windows = new ArrayList<>();
    for (int position = 0; termsFrom(position) > 0; position += width * field.lanes) {
      readDigits(position);
      int steps = 0;
      for (int lane = 0; lane < field.lanes; lane++) {
        sort(lane, termsFrom(position));
        steps = Math.max(steps, atLeast[lane][1]);
      }
      takeSnapshots(steps);
      addSnapshots();
      for (int lane = 0; lane < field.lanes && termsFrom(position + lane * width) > 0; lane++) {
        windows.add(running.get(lane));
      }
    }
    return Point.horner(windows, width);
  }

  private void fillRows() {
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
  private void readDigits(int position) {
    for (int i = termsFrom(position) - 1; i >= 0; i--) {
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
    Arrays.fill(next, 0);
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
