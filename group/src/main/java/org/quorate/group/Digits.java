package org.quorate.group;

/**
 * A scalar as an integer from -l/2 to l/2, in 256-bit two's complement, read as signed digits.
 *
 * <p>The recoding is Booth's: a window's top bit counts negatively and is carried into the next
 * window. So any digit can be read without the others, and a small negative scalar is short.
 */
record Digits(long w0, long w1, long w2, long w3) {
  /** Windows that cover this many bits cover any scalar, sign included. */
  static final int BITS = 253;

  /**
   * Returns the digit, from -2^(width-1) to 2^(width-1), of the window that starts at bit {@code
   * position}. Takes the same time for every scalar.
   */
  int at(int position, int width) {
    long bits = position == 0 ? w0 << 1 : bitsFrom(position - 1);
    int window = (int) (bits << (63 - width) >> (63 - width));
    return (window + 1) >> 1;
  }

  /** Returns how many bits the windows must cover. Takes variable time. */
  int publicLength() {
    long sign = w3 >> 63;
    for (int i = 3; i >= 0; i--) {
      long significant = word(i) ^ sign;
      if (significant != 0) {
        return 64 * i + 65 - Long.numberOfLeadingZeros(significant);
      }
    }
    return 1;
  }

  private long bitsFrom(int position) {
    int index = position >>> 6;
    int shift = position & 63;
    return word(index) >>> shift | word(index + 1) << 1 << (63 - shift);
  }

  private long word(int index) {
    return switch (index) {
      case 0 -> w0;
      case 1 -> w1;
      case 2 -> w2;
      case 3 -> w3;
      default -> w3 >> 63;
    };
  }

  @Override
  public String toString() {
    return "Digits[hidden]";
  }
}
