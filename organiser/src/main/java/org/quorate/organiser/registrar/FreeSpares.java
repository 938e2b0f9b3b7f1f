package org.quorate.organiser.registrar;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.quorate.protocol.entries.Amendment;

/**
 * The spares that seem free, and which of them goes out next. A board that was never restored gets
 * a band's lowest. A restore may lose some of those together with the file that gave them out, so a
 * restored board gets one of the upper half, at a place that differs for each restore.
 */
final class FreeSpares {
  private final Map<Integer, Band> bands = new HashMap<>();
  private final long restore;

  /** {@code restore} is 0, or a number that tells the board's latest restore from any other. */
  FreeSpares(BitSet all, IntUnaryOperator bandAt, long restore) {
    this.restore = restore;
    Map<Integer, List<Integer>> rising = new HashMap<>();
    all.stream()
        .forEach(
            spare ->
                rising
                    .computeIfAbsent(bandAt.applyAsInt(spare), _ -> new ArrayList<>())
                    .add(spare));
    rising.forEach((band, spares) -> bands.put(band, new Band(spares)));
  }

  boolean hasOneOf(int band) {
    return bands.containsKey(band);
  }

  /** {@link Amendment#NONE} if the band has none. */
  int take(int band) {
    Band spares = bands.get(band);
    if (spares == null) {
      return Amendment.NONE;
    }
    if (spares.size() == 1) {
      bands.remove(band);
    }
    return spares.take();
  }

  /** How many of a band's free spares lie above the one that goes out next. */
  private int aboveNext(int free) {
    return restore == 0
        ? free - 1
        : (int) (new SplittableRandom(restore).nextDouble() * (free >> 1));
  }

  /** Two stacks that meet where the next spare lies, so that taking one moves no others. */
  private final class Band {
    private final List<Integer> lower;
    private final List<Integer> upper = new ArrayList<>();

    Band(List<Integer> rising) {
      lower = rising;
    }

    int size() {
      return lower.size() + upper.size();
    }

    int take() {
      int above = aboveNext(size());
      while (upper.size() <= above) {
        upper.add(lower.removeLast());
      }
      return upper.removeLast();
    }
  }
}
