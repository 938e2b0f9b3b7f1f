package org.quorate.protocol;

/** Field widths, in bytes. */
final class Sizes {
  static final int POINT = 32;
  static final int SCALAR = 32;
  static final int HASH = 32;
  static final int SIGNATURE = 64;

  /** 128 random bits, so that an authority never draws the same mask twice. */
  static final int SERIAL = 16;

  /** Version and tag. */
  static final int HEADER = 2;

  private Sizes() {}

  static void require(byte[] field, int bytes, String name) {
    if (field.length != bytes) {
      throw new IllegalArgumentException(
          name + " must be " + bytes + " bytes, not " + field.length);
    }
  }
}
