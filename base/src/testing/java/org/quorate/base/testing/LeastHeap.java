package org.quorate.base.testing;

import java.nio.file.Path;
import java.util.List;

/** Runs a class of the tests' class path in a process with the launcher's least heap. */
public final class LeastHeap {
  private LeastHeap() {}

  public static ProcessBuilder java(Class<?> main, String... arguments) {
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
    return process;
  }
}
