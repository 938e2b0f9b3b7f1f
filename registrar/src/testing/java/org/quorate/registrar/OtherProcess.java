package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs a class of the tests in a JVM of its own. */
public final class OtherProcess {
  private OtherProcess() {}

  /** What {@code main} prints, with {@code file} as its argument. */
  public static String output(Class<?> main, Path file, String... jvmOptions)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(jvmOptions));
    command.addFirst(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), main.getName(), file.toString()));
    Path output = Path.of(file + ".output");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      boolean ended = process.waitFor(Duration.ofMinutes(2));
      String printed = Files.readString(output);
      assertTrue(ended, "it is still running, and has printed: " + printed);
      return printed;
    } finally {
      process.destroyForcibly();
    }
  }
}
