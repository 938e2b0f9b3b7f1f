package org.quorate.protocol.escrow.sums;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;

/** Points kept as their encodings, in a fraction of the memory. Immutable. */
public final class PackedPoints {
  private final byte[] encodings;

  PackedPoints(List<Point> points) {
    encodings = Points.write(new ByteWriter(points.size() * Point.BYTES), points).bytes();
  }

  int size() {
    return encodings.length / Point.BYTES;
  }

  List<Point> unpack() {
    return ByteReader.whole(encodings, in -> Points.read(in, size()));
  }

  /** The term-by-term sum, in which an empty list adds nothing. */
  PackedPoints plus(PackedPoints other) {
    if (size() == 0 || other.size() == 0) {
      return size() == 0 ? other : this;
    }
    return new PackedPoints(Points.plus(unpack(), other.unpack()));
  }

  ByteWriter write(ByteWriter out) {
    return out.raw(encodings);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PackedPoints that && Arrays.equals(encodings, that.encodings);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encodings);
  }
}
