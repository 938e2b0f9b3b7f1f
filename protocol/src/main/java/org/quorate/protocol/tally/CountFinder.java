package org.quorate.protocol.tally;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.group.CountSearch;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Lane;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Scheme;

/**
 * Turns totals that were opened as points into counts. Keep one for the life of a process, since it
 * holds the search's table. Thread-safe.
 */
public final class CountFinder {
  /**
   * One lane of one group.
   *
   * @param cast the weight cast on the lane's paper in that group
   * @param claimed an untrusted count for each of the lane's answers, or any other list
   */
  public record Cell(Point total, Lane lane, long cast, List<Long> claimed) {}

  private final Parameters parameters;
  private final int threads;
  private @Nullable CountSearch search;
  private long searched;

  public CountFinder(Parameters parameters, int threads) {
    this.parameters = parameters;
    this.threads = threads;
  }

  /** One that searches on every core. */
  public CountFinder(Parameters parameters) {
    this(parameters, Runtime.getRuntime().availableProcessors());
  }

  /**
   * Builds a table that shortens the search, on the calling thread, until it is whole or {@code
   * stop} says so. It returns at once if the election needs none. No search waits for it.
   */
  public void prepare(BooleanSupplier stop) {
    if (parameters.scheme() == Scheme.ESCROW) {
      search().prepare(stop);
    }
  }

  /** Returns each cell's counts, or nothing if the search gives up on any. */
  public Optional<List<List<Long>>> find(List<Cell> cells) {
    List<List<Long>> counts = new ArrayList<>(cells.stream().map(Cell::claimed).toList());
    List<Integer> unknown =
        IntStream.range(0, cells.size()).filter(c -> !isRight(cells.get(c))).boxed().toList();
    if (unknown.isEmpty()) {
      return Optional.of(counts);
    }
    List<CountSearch.Target> targets =
        unknown.stream()
            .map(cells::get)
            .map(cell -> new CountSearch.Target(cell.total, cell.lane.answers(), cell.cast))
            .toList();
    noteSearched(targets.size());
    List<OptionalLong> found = search().find(targets, threads);
    for (int i = 0; i < found.size(); i++) {
      if (found.get(i).isEmpty()) {
        return Optional.empty();
      }
      counts.set(unknown.get(i), unpack(found.get(i).getAsLong(), targets.get(i).digits()));
    }
    return Optional.of(counts);
  }

  /** How many cells have had no right claim. */
  public synchronized long searched() {
    return searched;
  }

  private synchronized void noteSearched(int cells) {
    searched += cells;
  }

  /** Without the range, a claimed count could borrow from its neighbour. */
  private boolean isRight(Cell cell) {
    if (cell.claimed.size() != cell.lane.answers()) {
      return false;
    }
    long packed = 0;
    for (long count : cell.claimed.reversed()) {
      if (count < 0 || count > cell.cast) {
        return false;
      }
      packed = (packed << parameters.digitBits()) + count;
    }
    return FixedBase.BASE.multiply(Scalar.of(packed)).equals(cell.total);
  }

  private List<Long> unpack(long packed, int digits) {
    int bits = parameters.digitBits();
    return IntStream.range(0, digits)
        .mapToObj(digit -> (packed >> (bits * digit)) & ((1L << bits) - 1))
        .toList();
  }

  private synchronized CountSearch search() {
    if (search == null) {
      int digits =
          parameters.allPapers().ownLanes().stream().mapToInt(Lane::answers).max().orElseThrow();
      search = new CountSearch(parameters.digitBits(), digits, parameters.sections().totalWeight());
    }
    return search;
  }
}
