package org.quorate.base;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;

/** Bytes that are read a piece at a time, from any thread. */
public record Content(long size, Reader reader) {
  /** Gives exactly the bytes that are asked for. It may block. */
  public interface Reader {
    byte[] read(long at, int length) throws IOException;
  }

  public static Content of(byte[] bytes) {
    return new Content(
        bytes.length, (at, length) -> Arrays.copyOfRange(bytes, (int) at, (int) at + length));
  }

  /** Unchecked. The file is opened for each piece, so that a stalled reader holds no descriptor. */
  public static Content of(Path file) {
    return new Content(
        file.toFile().length(),
        (at, length) -> {
          try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
            byte[] piece = new byte[length];
            in.seek(at);
            in.readFully(piece);
            return piece;
          }
        });
  }
}
