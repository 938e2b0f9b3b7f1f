package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.group.Point;

/** The proof's commitments T, X, Y and Z, fixed before the challenge. */
public record FirstMove(byte[] t, byte[] x, byte[] y, byte[] z) {
  public static final int POINTS = 4;

  /** Takes T, X, Y and Z from the head of a list. */
  public static FirstMove of(List<Point> points) {
    return new FirstMove(
        points.get(0).encode(),
        points.get(1).encode(),
        points.get(2).encode(),
        points.get(3).encode());
  }

  public static FirstMove read(ByteReader in) {
    return new FirstMove(in.bytes32(), in.bytes32(), in.bytes32(), in.bytes32());
  }

  public List<byte[]> points() {
    return List.of(t, x, y, z);
  }
}
