package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.base.ByteReader;

/** The proof's commitments T, X, Y and Z, fixed before the challenge. */
public record FirstMove(byte[] t, byte[] x, byte[] y, byte[] z) {
  public static final int POINTS = 4;

  public static FirstMove read(ByteReader in) {
    return new FirstMove(in.bytes32(), in.bytes32(), in.bytes32(), in.bytes32());
  }

  public List<byte[]> points() {
    return List.of(t, x, y, z);
  }
}
