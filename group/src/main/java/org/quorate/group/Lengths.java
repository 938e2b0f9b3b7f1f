package org.quorate.group;

import org.quorate.base.Malformed;

/** Length checks of encodings, and of arguments. */
final class Lengths {
  private Lengths() {}

  static void exactly(String what, byte[] bytes, int length) {
    if (bytes.length != length) {
      throw new Malformed(what + " is " + length + " bytes, not " + bytes.length);
    }
  }

  static void within(String what, byte[] bytes, int offset, int length) {
    if (offset < 0 || offset > bytes.length - length) {
      throw new Malformed(
          "%s needs %d bytes at offset %d of %d".formatted(what, length, offset, bytes.length));
    }
  }

  static void same(int left, int right) {
    if (left != right) {
      throw new IllegalArgumentException("cannot pair " + left + " items with " + right);
    }
  }
}
