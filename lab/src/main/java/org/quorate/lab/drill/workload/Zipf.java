package org.quorate.lab.drill.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from 0 with weights {@code (rank + 1)^-exponent}; an exponent of 0 is even. */
final class Zipf {
  private final double[] cumulative;

  Zipf(int ranks, double exponent) {
    cumulative = new double[ranks];
    double sum = 0;
    for (int rank = 0; rank < ranks; rank++) {
      sum += StrictMath.pow(rank + 1, -exponent);
      cumulative[rank] = sum;
    }
  }

  /** A rank below {@code limit}, which may grow from one draw to the next. */
  int draw(RandomGenerator random, int limit) {
    double point = random.nextDouble() * cumulative[limit - 1];
    int found = Arrays.binarySearch(cumulative, 0, limit, point);
    return Math.min(limit - 1, found >= 0 ? found : -found - 1);
  }
}
