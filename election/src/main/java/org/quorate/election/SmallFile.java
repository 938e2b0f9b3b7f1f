package org.quorate.election;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.quorate.base.Malformed;

/** Reads a file that a user named, which may be of any size, or a folder. */
public final class SmallFile {
  private SmallFile() {}

  /** The content as UTF-8 text, with \n for every line ending and no byte-order mark. */
  public static String readText(Path file, int maxBytes) throws IOException {
    byte[] bytes = read(file, maxBytes);
    if (bytes.length > maxBytes) {
      throw new Malformed(
          "%s is over %d bytes. Check that it is the right file.".formatted(file, maxBytes));
    }
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes))
          .toString()
          .replaceFirst("^\uFEFF", "")
          .replaceAll("\r\n?", "\n");
    } catch (CharacterCodingException e) {
      throw new Malformed(file + " is not UTF-8 text. Save it as UTF-8.", e);
    }
  }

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
