package org.quorate.protocol.encoding;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FormatTest {
  @ParameterizedTest
  @EnumSource(Format.class)
  void eachFormatHasAFrozenVector(Format format) throws IOException {
    StringBuilder vectors = new StringBuilder();
    try (Stream<Path> files = Files.walk(Path.of("../testdata/vectors"), 2)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".json")).toList()) {
        vectors.append(Files.readString(file));
      }
    }
    String start = "\" : \"%02x%02x".formatted(format.latestVersion(), format.tag());
    assertTrue(
        vectors.indexOf(start) >= 0, "add one to MakeVectors: see testdata/vectors/README.md");
  }
}
