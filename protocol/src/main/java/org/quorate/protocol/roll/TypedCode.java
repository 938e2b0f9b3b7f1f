package org.quorate.protocol.roll;

import static java.util.stream.Collectors.joining;

import org.quorate.base.Malformed;

/** 25 bytes as 40 letters of Crockford's base 32, which has no two that look alike. */
final class TypedCode {
  static final int BYTES = 25;

  private static final String ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
  private static final int LETTER_BITS = 5;
  private static final int LETTERS = BYTES * Byte.SIZE / LETTER_BITS;
  private static final int GROUP = 5;

  private TypedCode() {}

  static String format(byte[] bytes) {
    StringBuilder code = new StringBuilder(LETTERS + LETTERS / GROUP);
    // Five bytes are eight letters.
    for (int from = 0, letters = 0; from < bytes.length; from += LETTER_BITS) {
      long block = 0;
      for (int i = 0; i < LETTER_BITS; i++) {
        block = block << Byte.SIZE | Byte.toUnsignedLong(bytes[from + i]);
      }
      for (int i = Byte.SIZE - 1; i >= 0; i--, letters++) {
        if (letters > 0 && letters % GROUP == 0) {
          code.append('-');
        }
        code.append(ALPHABET.charAt((int) (block >>> (LETTER_BITS * i)) & 31));
      }
    }
    return code.toString();
  }

  static byte[] parse(String typed) {
    return parse(typed, BYTES);
  }

  /** The length is in bytes, and a multiple of five. */
  static byte[] parse(String typed, int length) {
    int wanted = length * Byte.SIZE / LETTER_BITS;
    int[] letters = typed.codePoints().filter(c -> !isSeparator(c)).toArray();
    if (letters.length != wanted) {
      throw new Malformed(
          "the code is mistyped: it should have %d letters and digits, and has %d"
              .formatted(wanted, letters.length));
    }
    byte[] bytes = new byte[length];
    for (int at = 0; at < wanted; at++) {
      int value = value(letters[at]);
      if (value < 0) {
        throw new Malformed(
            "the code is mistyped: check group " + (at / GROUP + 1) + " against your letter");
      }
      for (int i = 0; i < LETTER_BITS; i++) {
        int position = at * LETTER_BITS + i;
        int bit = (value >>> (LETTER_BITS - 1 - i)) & 1;
        bytes[position / Byte.SIZE] |= (byte) (bit << (Byte.SIZE - 1 - position % Byte.SIZE));
      }
    }
    return bytes;
  }

  /** Each letter as {@link #format} writes it, or as ? if it is none, with nothing between. */
  static String plain(String typed) {
    return typed
        .codePoints()
        .filter(c -> !isSeparator(c))
        .map(TypedCode::value)
        .mapToObj(value -> value < 0 ? "?" : ALPHABET.substring(value, value + 1))
        .collect(joining());
  }

  /** Word processors and mail programs turn hyphens and spaces into their typographic kin. */
  private static boolean isSeparator(int c) {
    return Character.isWhitespace(c)
        || Character.isSpaceChar(c)
        || Character.getType(c) == Character.DASH_PUNCTUATION;
  }

  private static int value(int letter) {
    int upper = letter >= 'a' && letter <= 'z' ? letter - 'a' + 'A' : letter;
    return switch (upper) {
      case 'O' -> 0;
      case 'I', 'L' -> 1;
      default -> ALPHABET.indexOf(upper);
    };
  }
}
