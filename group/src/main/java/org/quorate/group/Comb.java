package org.quorate.group;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sums over fixed bases, in constant time. Scratch space for one thread.
 *
 * <p>A scalar's digits are laid out in rows. A row has a table of small multiples of the base, at
 * the weight of the row's first digit, and the columns are combined by Horner's rule. All lanes
 * read one table at a time, which they can do in two ways.
 *
 * <ul>
 *   <li>Sums over the same bases go <i>abreast</i>, one to a lane. That takes the fewest additions.
 *   <li>Any other sum is <i>spread</i>: each lane takes one of its columns, so all are busy even
 *       for a single term. Then the lanes take one such sum each, and combine its columns.
 * </ul>
 */
final class Comb<E> {
  /** Each scalar times the base at the same index. */
  record Terms(List<Digits> scalars, List<FixedBase> bases) {}

  /** The digits that are read together. They fit in {@link Digits#RUN} bits. */
  private static final int RUN_DIGITS = 8;

  private final int window;
  private final int columnCount;
  private final int digitCount;

  /** A spread sum needs a column for each lane, so it may use only every other table. */
  private final int spreadColumns;

  private final Field<E> field;
  private final Backend<E> backend;
  private final Edwards<E> edwards;
  private final List<Extended<E>> subtotals;
  private final Extended<E> part;
  private final Extended<E> total;

  private final int runCount;

  /** The scalars at hand: by term, then by run, then by lane. */
  private long[] runs = {};

  /** The subtotal of each column, with one spread sum to a lane. */
  private final E columns;

  Comb(Backend<E> backend) {
    this.backend = backend;
    field = backend.field;
    window = field.sharedWindow;
    columnCount = columnCount(field);
    digitCount = digitCount(field);
    spreadColumns = Math.max(columnCount, field.lanes);
    edwards = new Edwards<>(backend);
    subtotals = Stream.generate(() -> new Extended<>(backend)).limit(columnCount).toList();
    part = new Extended<>(backend);
    total = new Extended<>(backend);
    runCount = Math.ceilDiv(digitCount, RUN_DIGITS);
    columns = field.createTable(4 * spreadColumns);
  }

  /** Fewer columns take fewer doublings, and larger tables than a short command should build. */
  private static int columnCount(Field<?> field) {
    return field.lanes == 1 ? 8 : 4;
  }

  private static int digitCount(Field<?> field) {
    return Math.ceilDiv(Digits.BITS, field.sharedWindow);
  }

  /** Builds the table of each row. */
  static <E> List<E> tables(Backend<E> backend, Point base) {
    Edwards<long[]> edwards = new Edwards<>(Backend.SCALAR);
    List<Extended<long[]>> entries = new ArrayList<>();
    Extended<long[]> rowBase = base.unpack();
    Field<E> field = backend.field;
    for (int first = 0; first < digitCount(field); first += columnCount(field)) {
      if (first > 0) {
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
  Point[] evaluate(List<Terms> sums) {
    Map<List<FixedBase>, List<Integer>> byBases = new LinkedHashMap<>();
    for (int i = 0; i < sums.size(); i++) {
      byBases.computeIfAbsent(sums.get(i).bases, _ -> new ArrayList<>()).add(i);
    }
    Point[] results = new Point[sums.size()];
    List<Integer> others = new ArrayList<>();
    for (List<Integer> alike : byBases.values()) {
      int first = 0;
      for (; first + field.lanes <= alike.size(); first += field.lanes) {
        abreast(sums, alike.subList(first, first + field.lanes), results);
      }
      others.addAll(alike.subList(first, alike.size()));
    }
    for (int first = 0; first < others.size(); first += field.lanes) {
      spread(sums, others.subList(first, Math.min(first + field.lanes, others.size())), results);
    }
    return results;
  }

  /** Evaluates the chosen sums, which have the same bases and fill the lanes. */
  private void abreast(List<Terms> sums, List<Integer> chosen, Point[] results) {
    List<FixedBase> bases = sums.get(chosen.getFirst()).bases;
    for (int lane = 0; lane < field.lanes; lane++) {
      load(sums.get(chosen.get(lane)).scalars, lane, 0);
    }
    for (int term = 0; term < bases.size(); term++) {
      List<E> tables = bases.get(term).tables(backend);
      // Each column has its own subtotal, so that a table serves them all while it is in the cache.
      for (int digit = 0, row = 0; digit < digitCount; row++) {
        for (int column = 0; column < columnCount && digit < digitCount; column++, digit++) {
          addDigit(subtotals.get(column), tables.get(row), term, digit, term == 0 && row == 0);
        }
      }
    }
    total.set(subtotals.getLast());
    for (int column = columnCount - 2; column >= 0; column--) {
      edwards.doubleRepeatedly(total, window);
      edwards.add(total, subtotals.get(column));
    }
    collect(chosen, results);
  }

  /** Evaluates the chosen sums, of which there is at most one for each lane. */
  private void spread(List<Terms> sums, List<Integer> chosen, Point[] results) {
    for (int slot = 0; slot < chosen.size(); slot++) {
      addColumns(sums.get(chosen.get(slot)), slot);
    }
    if (chosen.size() == 1) {
      results[chosen.getFirst()] = combineLoneSum();
    } else {
      combineColumns();
      collect(chosen, results);
    }
  }

  private void collect(List<Integer> chosen, Point[] results) {
    for (int lane = 0; lane < chosen.size(); lane++) {
      results[chosen.get(lane)] = new Point(total.get(lane));
    }
  }

  /** Leaves the subtotals of one sum in lane {@code slot} of {@link #columns}. */
  private void addColumns(Terms sum, int slot) {
    for (int lane = 0; lane < field.lanes; lane++) {
      load(sum.scalars, lane, lane);
    }
    for (int column = 0; column < spreadColumns; column += field.lanes) {
      for (int term = 0; term < sum.bases.size(); term++) {
        addDigits(part, sum.bases.get(term), term, column, spreadColumns);
      }
      for (int lane = 0; lane < field.lanes; lane++) {
        part.copyLaneTo(columns, column + lane, slot, lane);
      }
    }
  }

  /** Gives a lane these scalars, without their first {@code skipped} digits. */
  private void load(List<Digits> scalars, int lane, int skipped) {
    if (runs.length < scalars.size() * runCount * field.lanes) {
      runs = new long[scalars.size() * runCount * field.lanes];
    }
    int at = lane;
    for (Digits scalar : scalars) {
      for (int run = 0; run < runCount; run++, at += field.lanes) {
        runs[at] = scalar.bitsFrom((skipped + run * RUN_DIGITS) * window);
      }
    }
  }

  /** Adds one column of a term: every {@code step}th digit of each lane, from {@code first} on. */
  private void addDigits(Extended<E> sum, FixedBase base, int term, int first, int step) {
    List<E> tables = base.tables(backend);
    int rowStep = step / columnCount;
    for (int digit = first, row = first / columnCount;
        digit < digitCount;
        digit += step, row += rowStep) {
      addDigit(sum, tables.get(row), term, digit, term == 0 && digit == first);
    }
  }

  /** Adds the multiple that each lane's digit names, or begins the sum with it. */
  private void addDigit(Extended<E> sum, E table, int term, int digit, boolean begins) {
    int run = (term * runCount + digit / RUN_DIGITS) * field.lanes;
    field.lookUpShared(
        edwards.plus,
        edwards.minus,
        edwards.scaledT,
        table,
        runs,
        run,
        digit % RUN_DIGITS * window);
    if (begins) {
      edwards.setAffine(sum);
    } else {
      edwards.addAffine(sum);
    }
  }

  private Point combineLoneSum() {
    List<long[]> sums = new ArrayList<>(spreadColumns);
    for (int column = 0; column < spreadColumns; column++) {
      part.load(columns, column);
      sums.add(part.get(0));
    }
    return Point.horner(sums, _ -> window);
  }

  private void combineColumns() {
    total.load(columns, spreadColumns - 1);
    for (int column = spreadColumns - 2; column >= 0; column--) {
      edwards.doubleRepeatedly(total, window);
      part.load(columns, column);
      edwards.add(total, part);
    }
  }
}
