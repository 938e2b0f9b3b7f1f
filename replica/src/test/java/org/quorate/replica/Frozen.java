package org.quorate.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/** The samples in {@code testdata/vectors/board}, which are hexadecimal text. */
public final class Frozen {
  private static final Path FOLDER = Path.of("../testdata/vectors/board");

  private Frozen() {}

  public static byte[] read(String name) {
    try {
      return HexFormat.of().parseHex(Files.readString(FOLDER.resolve(name)).replaceAll("\\s", ""));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fails unless these are the sample's bytes, and returns them. */
  public static byte[] same(String name, byte[] written) {

    assertEquals(HexFormat.of().formatHex(read(name)), HexFormat.of().formatHex(written), name);
    return written;
  }
}
