package org.quorate.group;

import java.util.List;

/**
 * Sums over fixed bases, in constant time. Scratch space for one thread.
 *
 * <p>The lanes share each scalar: with 8 lanes, lane j takes bits 32j to 32j + 31, and its table
 * holds multiples of 2^(32j) times the base. So every lane is busy even for a single term. A
 * <i>narrow</i> comb has one table per base, and the terms of a sum share the doublings between
 * windows. A <i>wide</i> comb has a table for every window and needs no doublings, at eight times
 * the memory.
 */
final class Comb<E> {
  /** One term of a sum. */
  record Term(Scalar scalar, FixedBase base) {}

  /** Past this many terms, shared doublings cost less than the cache misses of wide tables. */
  private static final int MAX_WIDE_TERMS = 4;

  private final Backend<E> backend;
  private final Field<E> field;
  private final Edwards<E> edwards;
  private final Multiples<E> multiples;
  private final int steps;

  Comb(Backend<E> backend) {
    this.backend = backend;
    field = backend.field;
    edwards = new Edwards<>(backend);
    multiples = new Multiples<>(backend, edwards);
    steps = Multiples.WINDOWS / field.lanes;
  }

  /** Builds the tables of a narrow or a wide comb. */
  List<E> tables(Point base, boolean wide) {
    Edwards<long[]> single = new Edwards<>(Backend.SCALAR);
    Extended<long[]> shifted = base.unpack();
    Extended<E> teeth = new Extended<>(backend);
    for (int lane = 0; lane < field.lanes; lane++) {
      if (lane > 0) {
        single.doubleRepeatedly(shifted, steps * Multiples.WINDOW);
      }
      teeth.put(lane, shifted.get(0));
    }
    return multiples.affineTables(teeth, wide ? steps : 1);
  }

  /** Returns the value of each sum. */
  Point[] evaluate(List<List<Term>> sums) {
    int lanes = field.lanes;
    Point[] results = new Point[sums.size()];
    Extended<E> part = new Extended<>(backend);
    Extended<E> total = new Extended<>(backend);
    E transposed = field.createTable(4 * lanes);
    E digits = field.allocate(sums.stream().mapToInt(List::size).max().orElse(0) * steps * lanes);
    for (int first = 0; first < results.length; first += lanes) {
      // Each sum ends spread over the lanes. Transposed, all of them are added up together.
      int count = Math.min(lanes, results.length - first);
      for (int i = 0; i < count; i++) {
        spread(part, sums.get(first + i), digits);
        for (int lane = 0; lane < lanes; lane++) {
          part.copyLaneTo(transposed, lane, i, lane);
        }
      }
      total.load(transposed, 0);
      for (int lane = 1; lane < lanes; lane++) {
        part.load(transposed, lane);
        edwards.add(total, part);
      }
      for (int i = 0; i < count; i++) {
        results[first + i] = new Point(total.get(i));
      }
    }
    return results;
  }

  /** Sets {@code part} to points that add up to the sum. */
  private void spread(Extended<E> part, List<Term> terms, E digits) {
    boolean wide = terms.size() <= MAX_WIDE_TERMS;
    if (wide) {
      for (Term term : terms) {
        wide &= term.base.earnsWideTables();
      }
    }
    for (int i = 0; i < terms.size(); i++) {
      recode(digits, i, terms.get(i).scalar.digits());
    }
    part.setIdentity();
    for (int step = steps - 1; step >= 0; step--) {
      for (int i = 0; i < terms.size(); i++) {
        E table = terms.get(i).base.tables(backend, wide).get(wide ? step : 0);
        multiples.addAffine(part, table, digits, (i * steps + step) * field.lanes);
      }
      if (step > 0 && !wide) {
        edwards.doubleRepeatedly(part, Multiples.WINDOW);
      }
    }
  }

  private void recode(E digits, int term, Digits scalar) {
    for (int lane = 0; lane < field.lanes; lane++) {
      for (int step = 0; step < steps; step++) {
        int digit = scalar.at((lane * steps + step) * Multiples.WINDOW, Multiples.WINDOW);
        field.setDigit(digits, (term * steps + step) * field.lanes + lane, digit);
      }
    }
  }
}
