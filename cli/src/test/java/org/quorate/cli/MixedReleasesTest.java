package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MixedReleasesTest {
  /** A release's launcher, with no jars yet. */
  static Path launcherIn(Path dir) throws IOException {
    Files.createSymbolicLink(dir.resolve("scripts"), Path.of("../scripts").toAbsolutePath());
    return Files.copy(Path.of("../quorate"), dir.resolve("quorate"));
  }

  @Test
  void aReleaseThatWasUnpackedOverAnotherIsRefused(@TempDir Path dir) throws Exception {
    Path lib = Files.createDirectory(dir.resolve("lib"));
    Files.createFile(lib.resolve("quorate-cli-0.5.0.jar"));
    Files.createFile(lib.resolve("quorate-cli-0.6.0.jar"));
    String jdk = "JAVA_HOME=" + System.getProperty("java.home");
    try (Programs programs = new Programs(dir)) {
      String said =
          programs.run(1, List.of("env", jdk, "bash", launcherIn(dir).toString(), "--version"));
      assertTrue(said.contains("more than one release"), said);
    }
  }
}
