package org.quorate.group;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/** Points whose logarithms are sought. It takes a guess only if that is right. Thread-safe. */
final class Unknowns {
  private final List<Point> points;

  /** Each logarithm plus one, or 0 while it is unknown. */
  private final AtomicLongArray found;

  private final AtomicInteger left;
  private final Thread seeker = Thread.currentThread();

  Unknowns(List<Point> points) {
    this.points = points;
    found = new AtomicLongArray(points.size());
    left = new AtomicInteger(points.size());
  }

  int size() {
    return points.size();
  }

  Point point(int index) {
    return points.get(index);
  }

  void guess(int index, long logarithm) {
    if (logarithm >= 0
        && !isFound(index)
        && Herd.multiples(logarithm)[0].equals(points.get(index))
        && found.compareAndSet(index, 0, logarithm + 1)) {
      left.decrementAndGet();
    }
  }

  boolean isFound(int index) {
    return found.get(index) != 0;
  }

  /** Whether the thread that seeks them was interrupted. Its helpers must then stop too. */
  boolean areAbandoned() {
    return seeker.isInterrupted();
  }

  boolean allFound() {
    return left.get() == 0;
  }

  OptionalLong logarithm(int index) {
    return isFound(index) ? OptionalLong.of(found.get(index) - 1) : OptionalLong.empty();
  }
}
