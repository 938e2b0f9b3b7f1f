package org.quorate.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays each file of {@code src/test/resources/scenarios} to one replica of four. Lines that are
 * not indented are its inputs, which {@link Script} describes. The indented lines are all that it
 * does in answer, apart from heartbeats and repeats. {@code -Dquorate.vectors.write=true} writes
 * them anew, to be read and judged.
 */
class TraceTest {
  static List<Path> scenarios() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/scenarios"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("scenarios")
  void theReplicaDoesWhatTheTraceSays(Path file) throws IOException {
    Script script = new Script();
    List<String> trace = new ArrayList<>();
    for (String line : Files.readAllLines(file, UTF_8)) {
      if (!line.startsWith(" ")) {
        trace.add(line);
        if (!line.isEmpty() && !line.startsWith("#")) {
          script.play(line).forEach(effect -> trace.add("    " + effect));
        }
      }
    }
    if (Boolean.getBoolean("quorate.vectors.write")) {
      Files.write(file, trace);
    }
    assertEquals(Files.readAllLines(file, UTF_8), trace);
  }
}
