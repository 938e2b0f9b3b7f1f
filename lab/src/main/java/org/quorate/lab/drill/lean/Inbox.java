package org.quorate.lab.drill.lean;

import java.util.Arrays;

/** Cuts a stream into units whose header gives their length. It keeps only an unfinished one. */
final class Inbox {
  private static final byte[] EMPTY = {};

  /** Takes one unit, with its header. */
  interface Reader {
    void read(byte[] bytes, int from, int to);
  }

  private final int headerBytes;
  private final int lengthAt;
  private final int lengthBytes;
  private byte[] rest = EMPTY;

  /** The length is big-endian, and counts what follows the header. */
  Inbox(int headerBytes, int lengthAt, int lengthBytes) {
    this.headerBytes = headerBytes;
    this.lengthAt = lengthAt;
    this.lengthBytes = lengthBytes;
  }

  /** Takes the first {@code count} of these bytes. */
  void add(byte[] more, int count, Reader reader) {
    byte[] bytes = more;
    int end = rest.length + count;
    if (rest.length > 0) {
      bytes = Arrays.copyOf(rest, end);
      System.arraycopy(more, 0, bytes, rest.length, count);
    }
    int at = 0;
    while (end - at >= headerBytes) {
      int next = at + headerBytes + number(bytes, at + lengthAt, lengthBytes);
      if (next > end) {
        break;
      }
      reader.read(bytes, at, next);
      at = next;
    }
    rest = at == end ? EMPTY : Arrays.copyOfRange(bytes, at, end);
  }

  static int number(byte[] bytes, int at, int length) {
    int number = 0;
    for (int i = 0; i < length; i++) {
      number = (number << Byte.SIZE) | Byte.toUnsignedInt(bytes[at + i]);
    }
    return number;
  }
}
