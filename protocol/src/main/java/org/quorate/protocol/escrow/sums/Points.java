package org.quorate.protocol.escrow.sums;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;

/** Lists of points. */
final class Points {
  private Points() {}

  /** The term-by-term sum of two lists of one length. */
  static List<Point> plus(List<Point> left, List<Point> right) {
    return IntStream.range(0, left.size()).mapToObj(i -> left.get(i).add(right.get(i))).toList();
  }

  static List<Point> read(ByteReader in, int count) {
    List<Point> points = new ArrayList<>();
    for (Point point : Point.decodeAll(in.raw(count * Point.BYTES))) {
      if (point == null) {
        throw in.malformed("a point is not canonical");
      }
      points.add(point);
    }
    return points;
  }

  static ByteWriter write(ByteWriter out, List<Point> points) {
    return out.raw(List.of(Point.encodeAll(points)));
  }
}
