package org.quorate.protocol.definition;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ToLongBiFunction;

/** What follows from a table of the weight that prefers each row's option to each column's. */
public final class Pairwise {
  private Pairwise() {}

  static List<Long> bordaPoints(List<List<Long>> table) {
    return table.stream().map(row -> row.stream().mapToLong(weight -> weight).sum()).toList();
  }

  /**
   * Schulze's rule: one option beats another if its strongest path to it is stronger than the way
   * back. A path is a chain of pairwise wins, and is as strong as its weakest.
   */
  static BiPredicate<Integer, Integer> schulze(List<List<Long>> table) {
    long[][] path =
        strongestPaths(
            table.size(),
            (a, b) -> table.get(a).get(b) > table.get(b).get(a) ? table.get(a).get(b) : 0);
    return (a, b) -> path[a][b] > path[b][a];
  }

  /** From each option to each other. {@code link} is the strength of a pairwise win, or 0. */
  public static long[][] strongestPaths(int options, ToLongBiFunction<Integer, Integer> link) {
    long[][] path = new long[options][options];
    for (int a = 0; a < options; a++) {
      for (int b = 0; b < options; b++) {
        path[a][b] = link.applyAsLong(a, b);
      }
    }
    for (int via = 0; via < options; via++) {
      for (int a = 0; a < options; a++) {
        for (int b = 0; b < options; b++) {
          path[a][b] = Math.max(path[a][b], Math.min(path[a][via], path[via][b]));
        }
      }
    }
    return path;
  }
}
