package org.quorate.lab.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.quorate.base.Json;

/** Reads and writes the drill's own JSON files. */
public final class DrillJson {
  private DrillJson() {}

  public static String pretty(Object value) {
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
  }

  public static <T> T read(Path file, Class<T> type) throws IOException {
    try {
      return Json.read(Files.readAllBytes(file), type);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is damaged: " + e.getMessage(), e);
    }
  }
}
