package org.quorate.replica.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;

/**
 * Room that a worker holds back for its next start. A start can delete the old segments, but only
 * after it has written what it missed. So a file as large as they are stands in for that room, and
 * each start deletes it. Nothing ever reads it.
 */
final class DiskReserve {
  static final String NAME = "reserve";

  /** It grows by at most this at a time, so that no sync of a batch waits for much of it. */
  private static final int STEP_BYTES = 1 << 20;

  private DiskReserve() {}

  static void release(Path folder) throws IOException {
    Files.deleteIfExists(folder.resolve(NAME));
  }

  /** It takes nothing from a disk that has no room for two more segments. */
  static void growTowards(Path folder, long segmentBytes) throws IOException {
    Path file = folder.resolve(NAME);
    long lacking = Math.min(segmentBytes, BatchStore.SEGMENT_BYTES) - file.toFile().length();
    if (lacking > 0 && folder.toFile().getUsableSpace() > 2 * BatchStore.SEGMENT_BYTES) {
      // Zeros would take no room on a file system that compresses.
      byte[] filler = new byte[(int) Math.min(lacking, STEP_BYTES)];
      new SplittableRandom().nextBytes(filler);
      Files.write(file, filler, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
  }
}
