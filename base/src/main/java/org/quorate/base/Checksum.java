package org.quorate.base;

import java.util.zip.CRC32C;

/** The CRC-32C that finds damage in a stored file. It is no defence against forgery. */
public final class Checksum {
  private Checksum() {}

  public static int of(byte[] bytes) {
    return of(bytes, 0, bytes.length);
  }

  public static int of(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
