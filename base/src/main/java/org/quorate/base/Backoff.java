package org.quorate.base;

/**
 * How long to pass over a peer that has failed. Each fault doubles the rest, and good answers work
 * the faults off. The caller says what a fault is, and what time is counted in. Not thread-safe.
 */
public final class Backoff {
  private final long first;
  private final int maxDoublings;
  private final int answersPerFault;
  private int answersOwed;
  private long length;
  private long end = Long.MIN_VALUE;

  public Backoff(long first, int maxDoublings, int answersPerFault) {
    this.first = first;
    this.maxDoublings = maxDoublings;
    this.answersPerFault = answersPerFault;
  }

  public void failed(long now) {
    length = first << Math.min(maxDoublings, faults());
    answersOwed = Math.min(answersOwed + answersPerFault, (maxDoublings + 1) * answersPerFault);
    again(now);
  }

  /** Begins a rest as long as the last, with no new fault. */
  public void again(long now) {
    end = now + length;
  }

  public void endAt(long time) {
    end = time;
  }

  public boolean isOver(long now) {
    return now >= end;
  }

  public void answered() {
    answersOwed = Math.max(0, answersOwed - 1);
  }

  public void forgive() {
    answersOwed = 0;
  }

  /** Those that no answer has begun to work off. */
  public int faults() {
    return answersOwed / answersPerFault;
  }
}
