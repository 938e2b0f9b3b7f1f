package org.quorate.group;

/** Length checks that fail with {@link IllegalArgumentException}, as every decoder must. */
final class Lengths {
  private Lengths() {}

  static void exactly(String what, byte[] bytes, int length) {
    if (bytes.length != length) {
      throw new IllegalArgumentException(what + " is " + length + " bytes, not " + bytes.length);
    }
  }

  static void within(String what, byte[] bytes, int offset, int length) {
    if (offset < 0 || offset > bytes.length - length) {
      throw new IllegalArgumentException(
          "%s needs %d bytes at offset %d of %d".formatted(what, length, offset, bytes.length));
    }
  }

  static void same(int left, int right) {
    if (left != right) {
      throw new IllegalArgumentException("cannot pair " + left + " items with " + right);
    }
  }
}
