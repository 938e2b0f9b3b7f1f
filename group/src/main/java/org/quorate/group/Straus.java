package org.quorate.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Sums over points that have no table, by Straus's method. Scratch space for one thread.
 *
 * <p>Sums are cut into strands, one to a lane. The terms of a strand share its doublings. Which
 * term goes where depends only on how many terms each sum has.
 */
final class Straus<E> {
  /** Terms in a strand. More would save few doublings and push the tables out of the cache. */
  private static final int MAX_DEPTH = 16;

  /** What the doublings of a strand cost, counted in terms. */
  private static final int DOUBLING_COST = 2;

  private record Strand(int sum, List<ScaledPoint> terms) {}

  private final Field<E> field;
  private final Edwards<E> edwards;
  private final Multiples<E> multiples;
  private final Extended<E> points;
  private final Extended<E> total;
  private final List<E> tables = new ArrayList<>();
  private final List<E> digits = new ArrayList<>();

  Straus(Backend<E> backend) {
    field = backend.field;
    edwards = new Edwards<>(backend);
    multiples = new Multiples<>(backend, edwards);
    points = new Extended<>(backend);
    total = new Extended<>(backend);
  }

  /**
   * Returns the value of each sum, none of which may be empty.
   *
   * @param secret whether to take the same time for short scalars as for long ones
   */
  static Point[] evaluate(Backend<?> backend, List<List<ScaledPoint>> sums, boolean secret) {
    // A lone term would pay for a whole vector and use one lane of it.
    boolean lone = sums.size() == 1 && sums.getFirst().size() == 1;
    Backend<?> chosen = lone ? Backend.SCALAR : backend;
    return chosen.scratch().straus.evaluate(sums, secret);
  }

  private Point[] evaluate(List<List<ScaledPoint>> sums, boolean secret) {
    List<Strand> strands = cut(sums);
    Point[] results = new Point[sums.size()];
    for (int first = 0; first < strands.size(); first += field.lanes) {
      List<Strand> group = strands.subList(first, Math.min(first + field.lanes, strands.size()));
      run(group, secret ? Multiples.WINDOWS : publicWindows(group));
      for (int lane = 0; lane < group.size(); lane++) {
        int sum = group.get(lane).sum;
        Point part = new Point(total.get(lane));
        results[sum] = results[sum] == null ? part : results[sum].add(part);
      }
    }
    return results;
  }

  /** Returns the strands, longest first. */
  private List<Strand> cut(List<List<ScaledPoint>> sums) {
    int depth = cheapestDepth(sums.stream().mapToInt(List::size).toArray());
    List<Strand> strands = new ArrayList<>();
    for (int sum = 0; sum < sums.size(); sum++) {
      List<ScaledPoint> terms = sums.get(sum);
      for (int from = 0; from < terms.size(); from += depth) {
        strands.add(new Strand(sum, terms.subList(from, Math.min(from + depth, terms.size()))));
      }
    }
    strands.sort(Comparator.comparingInt(strand -> -strand.terms.size()));
    return strands;
  }

  private int cheapestDepth(int[] sizes) {
    int deepest = Math.min(MAX_DEPTH, Arrays.stream(sizes).max().orElse(1));
    int best = 1;
    long bestCost = Long.MAX_VALUE;
    for (int depth = 1; depth <= deepest; depth++) {
      long strands = 0;
      for (int size : sizes) {
        strands += Math.ceilDiv(size, depth);
      }
      long cost = Math.ceilDiv(strands, field.lanes) * (DOUBLING_COST + depth);
      if (cost < bestCost) {
        best = depth;
        bestCost = cost;
      }
    }
    return best;
  }

  private static int publicWindows(List<Strand> group) {
    int bits = 1;
    for (Strand strand : group) {
      for (ScaledPoint term : strand.terms) {
        bits = Math.max(bits, term.scalar().publicLength());
      }
    }
    return Math.ceilDiv(bits, Multiples.WINDOW);
  }

  /** Leaves the value of each strand in its lane of {@link #total}. */
  private void run(List<Strand> group, int windows) {
    int depth = group.getFirst().terms.size();
    for (int level = 0; level < depth; level++) {
      prepare(group, level, windows);
    }
    total.setIdentity();
    for (int window = windows - 1; window >= 0; window--) {
      for (int level = 0; level < depth; level++) {
        multiples.addLanewise(total, tables.get(level), digits.get(level), window * field.lanes);
      }
      if (window > 0) {
        edwards.doubleRepeatedly(total, Multiples.WINDOW);
      }
    }
  }

  /** Builds the table and digits of each strand's term at {@code level}. */
  private void prepare(List<Strand> group, int level, int windows) {
    if (level == tables.size()) {
      tables.add(multiples.createLanewise());
      digits.add(field.allocate(Multiples.WINDOWS * field.lanes));
    }
    // A lane with no term gets the identity, whatever digits an earlier group left there.
    points.setIdentity();
    E levelDigits = digits.get(level);
    for (int lane = 0; lane < group.size() && level < group.get(lane).terms.size(); lane++) {
      ScaledPoint term = group.get(lane).terms.get(level);
      points.put(lane, term.point().coordinates);
      for (int window = 0; window < windows; window++) {
        int digit = term.scalar().at(window * Multiples.WINDOW, Multiples.WINDOW);
        field.setDigit(levelDigits, window * field.lanes + lane, digit);
      }
    }
    multiples.fillLanewise(tables.get(level), points, total);
  }
}
