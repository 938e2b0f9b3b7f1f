package org.quorate.base;

/**
 * Estimates the median of a wait that is measured very often, without keeping the samples. Each
 * moves the estimate one step towards itself, however far away it is. So a minority of slow peers
 * cannot move it far. Not thread-safe.
 */
public final class RunningMedian {
  private final double step;
  private final double most;
  private double value;

  /**
   * The estimate stays between 1 and {@code most}.
   *
   * @param step the factor, a little over 1, by which one sample moves it
   */
  public RunningMedian(double initial, double step, double most) {
    this.value = initial;
    this.step = step;
    this.most = most;
  }

  public void add(long sample) {
    value = Math.clamp(value * (sample > value ? step : 1 / step), 1, most);
  }

  public double value() {
    return value;
  }
}
