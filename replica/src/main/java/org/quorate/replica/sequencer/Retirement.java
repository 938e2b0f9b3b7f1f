package org.quorate.replica.sequencer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.quorate.base.Disk;

/**
 * Whether a restore has replaced this folder. Its log then never grows again, so nothing can be
 * confirmed that the restored board lacks. Any bytes in the file count, however damaged.
 */
final class Retirement {
  private static final String NAME = "retired";
  private static final byte[] MARK = "quorate/retired/1\n".getBytes(US_ASCII);

  private final Disk disk;
  private volatile boolean retired;

  Retirement(Disk disk) {
    this.disk = disk;
    try (Disk.File file = disk.open(NAME)) {
      retired = file.size() > 0;
    }
  }

  /** Any thread may ask. */
  boolean isRetired() {
    return retired;
  }

  /** Returns once the mark is durable. */
  void retire() {
    disk.replace(NAME, MARK);
    retired = true;
  }
}
