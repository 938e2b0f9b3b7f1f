package org.quorate.base;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes a file in place. The system must read a block before it writes a part of it, so a bad
 * block would fail every such change for good. The file then moves to sound blocks, with zeros for
 * what cannot be read. It is for files whose owners find such zeros, and mend them.
 */
public final class InPlace {
  private static final Logger LOG = LoggerFactory.getLogger(InPlace.class);

  /** A change that may be made twice. */
  public interface Change {
    void make(FileChannel file) throws IOException;
  }

  private InPlace() {}

  /** Creates the file if it is absent. Nobody else may be writing it. */
  public static void change(Path file, Change change) throws IOException {
    try {
      make(file, change);
    } catch (IOException first) {
      if (Thread.currentThread().isInterrupted()) {
        throw first;
      }
      LOG.warn("cannot write {} in place, so it is copied: {}", file, first.toString());
      try {
        FolderDisk.moveToSoundBlocks(file);
        make(file, change);
      } catch (IOException again) {
        throw new IOException("cannot write " + file + ": " + again, again);
      }
    }
  }

  private static void make(Path file, Change change) throws IOException {
    try (FileChannel channel = Ownership.PUBLIC.open(file)) {
      change.make(channel);
    }
  }

  public static void write(FileChannel file, long offset, byte[] bytes) throws IOException {
    for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
      file.write(rest, offset + rest.position());
    }
  }
}
