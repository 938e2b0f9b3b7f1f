package org.quorate.protocol.encoding;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.protocol.definition.Definition;

class FormatTest {
  @ParameterizedTest
  @EnumSource(Format.class)
  void eachFormatHasAFrozenVector(Format format) throws IOException {
    String vectors = "";
    for (int version = 1; version <= Definition.VERSION; version++) {
      vectors +=
          Files.readString(Path.of("../testdata/vectors/version-" + version, "vectors.json"));
    }
    String start = "\" : \"%02x%02x".formatted(format.latestVersion(), format.tag());
    assertTrue(vectors.contains(start), "add one to MakeVectors: see testdata/vectors/README.md");
  }
}
