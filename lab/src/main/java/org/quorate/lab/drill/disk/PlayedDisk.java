package org.quorate.lab.drill.disk;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.quorate.lab.drill.Folders;

/** The rules of a disk that holds one data folder, and may be slow or full. Thread-safe. */
public final class PlayedDisk {
  public static final String NO_SPACE = "No space left on device";

  private final Path folder;
  private final Supplier<DiskState> state;

  /** At least the folder's size, or -1 if the disk had no limit when it last grew. */
  private long atMost = -1;

  private PlayedDisk(Path folder, Supplier<DiskState> state) {
    this.folder = folder;
    this.state = state;
  }

  /** A path to the same folder, under which all files behave as {@code state} says. */
  public static Path at(Path folder, Supplier<DiskState> state) {
    Path absolute = folder.toAbsolutePath();
    return new PlayedFiles(new PlayedDisk(absolute, state)).wrap(absolute);
  }

  void awaitSync() throws IOException {
    try {
      Thread.sleep(state.get().syncMs());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClosedByInterruptException();
    }
  }

  /** Throws unless the folder may grow by this much. It is measured only when that is in doubt. */
  synchronized void grow(long bytes) throws IOException {
    long limit = state.get().bytes();
    if (limit == Long.MAX_VALUE) {
      atMost = -1;
    } else if (bytes > 0) {
      if (atMost < 0 || atMost + bytes > limit) {
        atMost = Folders.size(folder);
      }
      if (atMost + bytes > limit) {
        throw new IOException(NO_SPACE);
      }
      atMost += bytes;
    }
  }

  long total(long real) {
    return Math.min(real, state.get().bytes());
  }

  long free(long real) throws IOException {
    long limit = state.get().bytes();
    return limit == Long.MAX_VALUE ? real : Math.clamp(limit - Folders.size(folder), 0, real);
  }
}
