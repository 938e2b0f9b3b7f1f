package org.quorate.base.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs a class of the tests' class path in a process with the launcher's least heap. */
public final class LeastHeap {
  private LeastHeap() {}

  /** Runs it to its end, which must be a success, and returns what it printed. */
  public static String run(ProcessBuilder java) throws IOException, InterruptedException {
    Process process = java.start();
    try {
      int status = process.waitFor();
      String said = Files.readString(java.redirectOutput().file().toPath());
      if (status != 0) {
        throw new AssertionError("it exited with " + status + ": " + said);
      }
      return said;
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Runs one that must refuse and name a heap, and returns what it prints with that heap. */
  public static String runWithTheHeapItNames(ProcessBuilder java)
      throws IOException, InterruptedException {
    String refusal = run(java);
    Matcher named = Pattern.compile("JAVA_OPTS=(-Xmx\\d+m)").matcher(refusal);
    if (!named.find()) {
      throw new AssertionError("it names no heap: " + refusal);
    }
    java.command().removeIf(option -> option.startsWith("-Xm"));
    java.command().add(1, named.group(1));
    return run(java);
  }

  /** All that it prints goes to {@code output}. */
  public static ProcessBuilder java(Path output, Class<?> main, String... arguments) {
    ProcessBuilder process =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--add-modules=jdk.incubator.vector",
            "-Xmx384m",
            "-Xmn128m",
            "-XX:+UseParallelGC",
            "-XX:+ExitOnOutOfMemoryError",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            main.getName());
    process.command().addAll(List.of(arguments));
    return process.redirectErrorStream(true).redirectOutput(output.toFile());
  }
}
