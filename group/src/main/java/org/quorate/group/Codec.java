package org.quorate.group;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and encodes any number of points. Scratch space for one thread.
 *
 * <p>Nearly all the time goes into one chain of squarings, each waiting for the last. So two
 * vectors of points are taken at a time, and their chains are interleaved.
 */
final class Codec<E> {
  private final int lanes;
  private final Powers<E> powers;
  private final Ristretto<E> left;
  private final Ristretto<E> right;

  Codec(Backend<E> backend) {
    lanes = backend.field.lanes;
    powers = new Powers<>(backend.field);
    left = new Ristretto<>(backend);
    right = new Ristretto<>(backend);
  }

  /** Decodes concatenated encodings, giving null for each one that is not canonical. */
  @Nullable Point[] decode(byte[] packed) {
    return decode(packed, null);
  }

  /** The same, with {@code roots} as in {@link Point#decodeAll(List, byte[])}. */
  @Nullable Point[] decode(byte[] packed, byte @Nullable [] roots) {
    @Nullable Point[] points = new Point[packed.length / Point.BYTES];
    run(
        points.length,
        (ristretto, first, count) ->
            ristretto.startDecoding(packed, roots, first * Point.BYTES, count),
        (ristretto, first, count) -> {
          int valid = ristretto.finishDecoding(roots, first * Point.BYTES);
          for (int lane = 0; lane < count; lane++) {
            if ((valid >>> lane & 1) == 1) {
              int at = (first + lane) * Point.BYTES;
              byte[] encoding = Arrays.copyOfRange(packed, at, at + Point.BYTES);
              points[first + lane] = new Point(ristretto.point.get(lane), true, encoding);
            }
          }
        });
    return points;
  }

  byte[][] encode(List<Point> points) {
    byte[][] encodings = new byte[points.size()][];
    run(
        encodings.length,
        (ristretto, first, count) -> ristretto.startEncoding(points.subList(first, first + count)),
        (ristretto, first, _) -> ristretto.finishEncoding(encodings, first));
    return encodings;
  }

  /** What one vector of items needs before or after the exponentiation. */
  private interface Phase<E> {
    void run(Ristretto<E> ristretto, int first, int count);
  }

  private void run(int items, Phase<E> start, Phase<E> finish) {
    for (int first = 0; first < items; first += 2 * lanes) {
      int leftCount = Math.min(lanes, items - first);
      int rightCount = Math.min(lanes, items - first - leftCount);
      start.run(left, first, leftCount);
      if (rightCount > 0) {
        start.run(right, first + lanes, rightCount);
      }
      boolean raisesRight = rightCount > 0 && !right.hasRoot;
      if (!left.hasRoot) {
        powers.raise(raisesRight ? List.of(left.power, right.power) : List.of(left.power));
      } else if (raisesRight) {
        powers.raise(List.of(right.power));
      }
      if (rightCount > 0) {
        finish.run(right, first + lanes, rightCount);
      }
      finish.run(left, first, leftCount);
    }
  }
}
