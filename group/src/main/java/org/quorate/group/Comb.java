package org.quorate.group;

import java.util.ArrayList;
import java.util.List;

/**
 * Sums over fixed bases, in constant time. Scratch space for one thread.
 *
 * <p>A scalar's digits are laid out in rows of 8 or 4 columns. A row has a table of small multiples
 * of the base, at the weight of the row's first digit. The lanes take the digits of one row, so
 * they share its table, and every lane is busy even for a single term. That leaves one subtotal per
 * column, with no doubling so far. Then the lanes take one sum each, and combine its columns by
 * Horner's rule.
 */
final class Comb<E> {
  /** One term of a sum. */
  record Term(Digits scalar, FixedBase base) {}

  private final int columnCount;
  private final int rowCount;
  private final Field<E> field;
  private final Backend<E> backend;
  private final Edwards<E> edwards;
  private final Multiples<E> multiples;
  private final Extended<E> part;
  private final Extended<E> total;
  private final E digits;

  /** The subtotal of each column, with one sum to a lane. */
  private final E columns;

  Comb(Backend<E> backend) {
    this.backend = backend;
    field = backend.field;
    columnCount = columnCount(field);
    rowCount = rowCount(field);
    edwards = new Edwards<>(backend);
    multiples = new Multiples<>(backend, edwards);
    part = new Extended<>(backend);
    total = new Extended<>(backend);
    digits = field.allocate(rowCount * field.lanes);
    columns = field.createTable(4 * columnCount);
  }

  /** Fewer columns take fewer doublings and larger tables. */
  private static int columnCount(Field<?> field) {
    return field.lanes == 4 ? 4 : 8;
  }

  private static int rowCount(Field<?> field) {
    return Math.ceilDiv(Digits.BITS, field.sharedWindow * columnCount(field));
  }

  /** Builds the table of each row. */
  static <E> List<E> tables(Backend<E> backend, Point base) {
    Edwards<long[]> edwards = new Edwards<>(Backend.SCALAR);
    List<Extended<long[]>> entries = new ArrayList<>();
    Extended<long[]> rowBase = base.unpack();
    Field<E> field = backend.field;
    for (int row = 0; row < rowCount(field); row++) {
      if (row > 0) {
        edwards.doubleRepeatedly(rowBase, columnCount(field) * field.sharedWindow);
      }
      for (int e = 0; e < field.sharedChoices; e++) {
        Extended<long[]> entry = new Extended<>(Backend.SCALAR);
        if (e > 0) {
          entry.set(entries.getLast());
        }
        edwards.add(entry, rowBase);
        entries.add(entry);
      }
    }
    Extended.makeAffine(Backend.SCALAR, entries);
    List<E> tables = new ArrayList<>();
    for (int first = 0; first < entries.size(); first += field.sharedChoices) {
      tables.add(Multiples.shared(backend, entries.subList(first, first + field.sharedChoices)));
    }
    return tables;
  }

  /** Returns the value of each sum. */
  Point[] evaluate(List<List<Term>> sums) {
    Point[] results = new Point[sums.size()];
    for (int first = 0; first < results.length; first += field.lanes) {
      int count = Math.min(field.lanes, results.length - first);
      for (int slot = 0; slot < count; slot++) {
        addColumns(sums.get(first + slot), slot);
      }
      if (count == 1) {
        results[first] = combineLoneSum();
        continue;
      }
      combineColumns();
      for (int slot = 0; slot < count; slot++) {
        results[first + slot] = new Point(total.get(slot));
      }
    }
    return results;
  }

  /** Leaves the subtotals of one sum in lane {@code slot} of {@link #columns}. */
  private void addColumns(List<Term> terms, int slot) {
    for (int column = 0; column < columnCount; column += field.lanes) {
      part.setIdentity();
      for (Term term : terms) {
        recode(term.scalar, column);
        List<E> tables = term.base.tables(backend);
        for (int row = 0; row < rowCount; row++) {
          multiples.addShared(part, tables.get(row), digits, row * field.lanes);
        }
      }
      for (int lane = 0; lane < field.lanes; lane++) {
        part.copyLaneTo(columns, column + lane, slot, lane);
      }
    }
  }

  private void recode(Digits scalar, int firstColumn) {
    for (int row = 0; row < rowCount; row++) {
      for (int lane = 0; lane < field.lanes; lane++) {
        int position = (row * columnCount + firstColumn + lane) * field.sharedWindow;
        field.setDigit(digits, row * field.lanes + lane, scalar.at(position, field.sharedWindow));
      }
    }
  }

  private Point combineLoneSum() {
    List<long[]> subtotals = new ArrayList<>(columnCount);
    for (int column = 0; column < columnCount; column++) {
      part.load(columns, column);
      subtotals.add(part.get(0));
    }
    return Point.horner(subtotals, field.sharedWindow);
  }

  private void combineColumns() {
    total.load(columns, columnCount - 1);
    for (int column = columnCount - 2; column >= 0; column--) {
      edwards.doubleRepeatedly(total, field.sharedWindow);
      part.load(columns, column);
      edwards.add(total, part);
    }
  }
}
