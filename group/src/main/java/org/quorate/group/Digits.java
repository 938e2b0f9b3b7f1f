package org.quorate.group;

/**
 * A scalar as a signed integer of {@link #BITS} bits, read as signed digits. Immutable.
 *
 * <p>The recoding is Booth's: a window's top bit counts negatively and is carried into the next
 * window. So any digit can be read without the others, and a small negative scalar is short.
 */
final class Digits {
  /** Windows that cover this many bits cover any scalar, sign included. */
  static final int BITS = 253;

  /** The bits that can be read at once. */
  static final int RUN = 56;

  /** A zero byte, the value in little-endian two's complement, and a word of its sign. */
  private final byte[] bytes = new byte[1 + Scalar.BYTES + Long.BYTES];

  /** Takes the words of the two's complement, lowest first. */
  Digits(long w0, long w1, long w2, long w3) {
    Limbs.putWord(bytes, 1, w0);
    Limbs.putWord(bytes, 9, w1);
    Limbs.putWord(bytes, 17, w2);
    Limbs.putWord(bytes, 25, w3);
    Limbs.putWord(bytes, 33, w3 >> 63);
  }

  /**
   * Returns the digit, from -2^(width-1) to 2^(width-1), of the window that starts at bit {@code
   * position}. Takes the same time for every scalar.
   */
  int at(int position, int width) {
    return lowest(bitsFrom(position), width);
  }

  /** Returns the bit below {@code position}, and then at least {@link #RUN} more. */
  long bitsFrom(int position) {
    int below = Math.min(position, 8 * Scalar.BYTES) + Byte.SIZE - 1;
    return Limbs.word(bytes, below >>> 3) >>> (below & 7);
  }

  /** Returns the first digit of bits from {@link #bitsFrom}. */
  static int lowest(long bits, int width) {
    int window = (int) (bits << (63 - width) >> (63 - width));
    return (window + 1) >> 1;
  }

  /** Returns how many bits the windows must cover. Takes variable time. */
  int publicLength() {
    long sign = bytes[bytes.length - 1];
    for (int i = 3; i >= 0; i--) {
      long significant = Limbs.word(bytes, 1 + Long.BYTES * i) ^ sign;
      if (significant != 0) {
        return 64 * i + 65 - Long.numberOfLeadingZeros(significant);
      }
    }
    return 1;
  }
}
