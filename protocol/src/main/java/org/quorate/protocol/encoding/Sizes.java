package org.quorate.protocol.encoding;

import org.quorate.base.Malformed;

/** Field widths, in bytes. */
public final class Sizes {
  public static final int POINT = 32;
  public static final int SCALAR = 32;
  public static final int HASH = 32;
  public static final int SIGNATURE = 64;

  /** 128 random bits, so that an authority never draws the same mask twice. */
  public static final int SERIAL = 16;

  /** Version and tag. */
  public static final int HEADER = 2;

  private Sizes() {}

  public static void require(byte[] field, int bytes, String name) {
    if (field.length != bytes) {
      throw new Malformed(name + " must be " + bytes + " bytes, not " + field.length);
    }
  }
}
