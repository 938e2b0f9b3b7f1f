package org.quorate.protocol.lights;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One light of each of at least t authorities, and what follows from them together.
 *
 * <p>An authority is <em>gone</em> if it has no light and t name it silent. With only t left, the
 * t-th greatest wait would be the shortest, so all would go to one authority and give up on the
 * rest. So half of those that are gone count as greater than any. A proven figure is then still an
 * honest one's at most, while fewer than t authorities lie or are gone.
 */
final class ChosenLights {
  /** A proven wait of more is a backlog. */
  private static final int BACKLOG = 1_000;

  final List<Light> lights;
  final int provenWait;

  private final int threshold;
  private final int slack;

  /** A proven figure is the greatest that so many of the lights reach. */
  private final int provers;

  /** A bit for each authority that is out. */
  private final long out;

  /** The wait against which others are far longer. Some authority that is not out has no more. */
  private final int fairWait;

  /** A wait is far longer than another when it is over twice that, and {@code slack} more. */
  ChosenLights(List<Light> lights, int threshold, int slack) {
    this.slack = slack;
    this.lights = lights;
    this.threshold = threshold;
    long named = named();
    int shortest = Integer.MAX_VALUE;
    long lit = 0;
    for (Light light : lights) {
      lit |= 1L << light.authority();
      shortest = has(named, light.authority()) ? shortest : Math.min(shortest, light.waitMs());
    }
    provers = Math.max(1, threshold - Math.ceilDiv(Long.bitCount(named & ~lit), 2));
    provenWait = (int) greatest(lights, provers, Light::waitMs);
    // If all who have a light are named, the names tell her nothing.
    boolean allNamed = shortest == Integer.MAX_VALUE;
    out = allNamed ? 0 : provenWait > BACKLOG ? named & ~lit : named;
    fairWait = allNamed ? provenWait : Math.max(shortest, provenWait);
  }

  private long named() {
    long named = 0;
    for (Light light : lights) {
      for (int j : light.silent()) {
        named |= has(named, j) || isAgreed(other -> other.silent().contains(j)) ? 1L << j : 0;
      }
    }
    return named;
  }

  @Nullable Light of(int authority) {
    for (Light light : lights) {
      if (light.authority() == authority) {
        return light;
      }
    }
    return null;
  }

  boolean isOut(int authority) {
    return has(out, authority);
  }

  boolean isUsable(int authority) {
    Light light = of(authority);
    return !isOut(authority) && (light == null || !isFarLonger(light.waitMs(), fairWait));
  }

  /** Whether it holds for t of them. */
  boolean isAgreed(Predicate<Light> holds) {
    int count = 0;
    for (Light light : lights) {
      count += holds.test(light) ? 1 : 0;
    }
    return count >= threshold;
  }

  long proven(ToLongFunction<Light> figure) {
    return greatest(lights, provers, figure);
  }

  long agreed(ToLongFunction<Light> figure) {
    return greatest(lights, threshold, figure);
  }

  /** The greatest figure that so many lights reach. */
  static long greatest(List<Light> lights, int count, ToLongFunction<Light> figure) {
    long[] figures = new long[lights.size()];
    Arrays.setAll(figures, i -> figure.applyAsLong(lights.get(i)));
    Arrays.sort(figures);
    return figures[figures.length - count];
  }

  private boolean isFarLonger(int wait, int other) {
    return wait > 2 * other + slack;
  }

  private static boolean has(long set, int authority) {
    return (set >> authority & 1) != 0;
  }
}
