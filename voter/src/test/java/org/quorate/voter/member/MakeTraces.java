package org.quorate.voter.member;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.quorate.protocol.line.CastingLimits;

/** Writes the files of testdata/traces into the folder that its argument names. */
final class MakeTraces {
  /** There is one for each mix of {@link TracedNodes}' faults, numbered from this number on. */
  private static final int TRACES = 64;

  private MakeTraces() {}

  public static void main(String[] args) throws IOException, IllegalAccessException {
    for (var file : files().entrySet()) {
      Files.writeString(Path.of(args[0], file.getKey()), file.getValue());
    }
  }

  /** Each file's text, by its name. */
  static Map<String, String> files() throws IllegalAccessException {
    StringBuilder limits = new StringBuilder();
    for (Field limit : CastingLimits.class.getFields()) {
      limits.append(limit.getName()).append(' ').append(limit.getInt(null)).append('\n');
    }
    Map<String, String> files = new TreeMap<>(Map.of("limits.txt", limits.toString()));
    for (int seed = 0; seed < TRACES; seed++) {

      files.put((TRACES + seed) + ".trace", Trace.of(seed));
    }
    return files;
  }
}
