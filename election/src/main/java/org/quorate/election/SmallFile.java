package org.quorate.election;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file that a user named, which may be of any size, or a folder. */
public final class SmallFile {
  private SmallFile() {}

  /** The content, cut off one byte past {@code maxBytes} so that its decoder refuses it. */
  public static byte[] read(Path file, int maxBytes) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder. Name a file.");
    }
    try (InputStream in = Files.newInputStream(file)) {
      return in.readNBytes(maxBytes + 1);
    }
  }
}
