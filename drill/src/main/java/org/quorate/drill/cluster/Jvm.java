package org.quorate.drill.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** A node's part of this machine, and the JVM options that hold it to that. */
public record Jvm(int threads, long heapMib, boolean crowded) {
  /** Replicas that share cores wait less with fewer, larger batches and rounds. */
  private static final int CROWDED_PACE_MS = 40;

  /** A machine is crowded if its nodes have fewer cores than this each. */
  private static final int ROOMY_CORES = 4;

  /** Nodes seldom peak together, so each may use this multiple of an even part of the cores. */
  private static final int OVERCOMMIT = 2;

  /** The rest of the memory is for the page cache, direct buffers and the load generator. */
  private static final double HEAP_PART = 0.5;

  private static final long MIN_HEAP_MIB = 384;
  private static final long MAX_HEAP_MIB = 8192;

  /** The launcher's options for its class archive, which nodes take from the drill's own JVM. */
  private static final Pattern INHERITED =
      Pattern.compile("-XX:.?\\w*Shared\\w*(=.*)?|-Xlog:\\S*cds.*");

  /** The part for each of this many processes on this machine. */
  public static Jvm sharedBy(int processes) {
    int cores = Runtime.getRuntime().availableProcessors();
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return new Jvm(
        Math.clamp(cores * (long) OVERCOMMIT / processes, 1, cores),
        Math.clamp((long) (memoryMib * HEAP_PART / processes), MIN_HEAP_MIB, MAX_HEAP_MIB),
        processes > 1 && cores < ROOMY_CORES * processes);
  }

  /** The command that runs a main class. QUORATE_NODE_OPTS adds options, such as a profiler. */
  List<String> command(Class<?> main, List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-XX:ActiveProcessorCount=" + threads,
                // Nearly all of a node's objects die young, so a plain collector pauses briefly.
                threads > 2 ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC",
                "-Xmn" + Math.min(heapMib / 3, 64L * threads) + "m",
                "-Xms" + heapMib / 2 + "m",
                "-Xmx" + heapMib + "m",
                "-XX:MetaspaceSize=128m",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS",
                "-Dorg.slf4j.simpleLogger.showShortLogName=true"));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(INHERITED.asMatchPredicate())
        .forEach(command::add);
    if (crowded) {
      command.add("-Dquorate.pace.ms=" + CROWDED_PACE_MS);
    }
    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith("quorate.") || name.startsWith("org.slf4j.simpleLogger."))
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    Arrays.stream(System.getenv().getOrDefault("QUORATE_NODE_OPTS", "").split(" ", -1))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(arguments);
    return command;
  }
}
