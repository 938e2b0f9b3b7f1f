package org.quorate.protocol.encoding;

import java.time.Instant;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/** The fields of the specification's formats that are more than numbers, bytes and text. */
public final class FieldCodec {
  /** Keeps all sums of times far from overflow, in any language. */
  public static final Instant LATEST = Instant.parse("9999-12-31T23:59:59Z");

  private FieldCodec() {}

  /** Milliseconds since 1970, up to the end of the year 9999. */
  public static Instant instant(ByteReader in) {
    Instant instant = Instant.ofEpochMilli(in.u64());
    if (instant.isAfter(LATEST)) {
      throw in.malformed("a time is past the year 9999");
    }
    return instant;
  }

  /** The size and root of a log, which holds at least its manifest. */
  public static TreeHead head(ByteReader in) {
    long size = in.u64();
    if (size == 0) {
      throw in.malformed("it names an empty log");
    }
    return new TreeHead(size, Hash.of(in.bytes32()));
  }

  public static byte[] signature(ByteReader in) {
    return in.raw(Sizes.SIGNATURE);
  }

  public static Scalar scalar(ByteReader in) {
    byte[] encoded = in.raw(Scalar.BYTES);
    try {
      return Scalar.decode(encoded, 0);
    } catch (IllegalArgumentException e) {
      throw in.malformed("a scalar is not canonical");
    }
  }

  public static List<Scalar> scalars(ByteReader in, int count) {
    return in.list(count, FieldCodec::scalar);
  }

  public static List<byte[]> points(List<Point> points) {
    return points.stream().map(Point::encode).toList();
  }

  public static byte[] encode(TreeHead head) {
    return new ByteWriter().u64(head.size()).raw(head.root().bytes()).bytes();
  }

  public static byte[] encode(List<Scalar> scalars) {
    byte[] encoded = new byte[scalars.size() * Scalar.BYTES];
    for (int i = 0; i < scalars.size(); i++) {
      scalars.get(i).encode(encoded, i * Scalar.BYTES);
    }
    return encoded;
  }
}
