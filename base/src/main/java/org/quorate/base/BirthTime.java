package org.quorate.base;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.function.LongFunction;

/**
 * Files that state their own birth time, which no copying tool can set, and which no reboot, rename
 * or change of owner alters. So a copy shows, though a snapshot of a whole disk does not. Where the
 * file system keeps no birth time, the JDK gives the time of last change instead, and only a copy
 * that drops that time shows.
 */
public final class BirthTime {
  private BirthTime() {}

  /** In milliseconds since 1970. */
  public static long of(Path file) throws IOException {
    return born(file).toMillis();
  }

  /** Fills a file that was just created with what states its birth time, and syncs it. */
  public static void state(Path file, LongFunction<byte[]> stating) throws IOException {
    FileTime born = born(file);
    Files.write(file, stating.apply(born.toMillis()));
    Files.setLastModifiedTime(file, born);
    try (FileChannel written = FileChannel.open(file, WRITE)) {
      written.force(true);
    }
  }

  private static FileTime born(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
  }
}
