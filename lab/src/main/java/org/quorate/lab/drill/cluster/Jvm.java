package org.quorate.lab.drill.cluster;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quorate.lab.drill.time.Pauses;

/** The JVM options of a drill's process: those that the launcher would give it on this machine. */
public record Jvm(List<String> options, String classPath) {
  private static final String OWN_CLASSES = System.getProperty("java.class.path");

  /** The launcher's options for its class archive, which nodes take from the drill's own JVM. */
  private static final Pattern INHERITED =
      Pattern.compile("-XX:.?\\w*Shared\\w*(=.*)?|-Xlog:\\S*cds.*");

  /** With ZGC a node needs an archive of its own, whose option then overrides the inherited one. */
  private static final String ASK =
      """
      source "$0/scripts/jdk.sh" && source "$0/scripts/jvm-options.sh" && choose_jvm_options "$2" &&
        if [[ ${jvm_options[*]} == *UseZGC* ]]; then
          lib=${1%/*} && source "$0/scripts/quick-start.sh" && use_quick_start foreground
        fi &&
        printf '%s\\n' "$JAVA_VECTORS" "${JAVA_ACCESS[@]}" "${quick_start[@]}" "${jvm_options[@]}"
      """;

  Jvm(List<String> options) {
    this(options, OWN_CLASSES);
  }

  /** For each of this many nodes. QUORATE_NODE_OPTS adds options, such as a profiler. */
  public static Jvm sharedBy(int processes, Cores cores) throws IOException {
    return ask("node", processes, cores, System.getenv().getOrDefault("QUORATE_NODE_OPTS", ""));
  }

  /**
   * For each of this many load generators, which may together use half of the memory. JAVA_OPTS
   * adds options.
   */
  public static Jvm forGenerators(int processes, Cores cores) throws IOException {
    String own =
        "-XX:MaxRAMPercentage=%s -XX:+UseCompressedOops %s"
            .formatted(Math.max(1, 50 / processes), System.getenv().getOrDefault("JAVA_OPTS", ""));
    return ask("load", processes, cores, own);
  }

  private static Jvm ask(String kind, int processes, Cores cores, String more) throws IOException {
    String home = System.getProperty("quorate.home", ".");
    String firstJar = OWN_CLASSES.split(File.pathSeparator, -1)[0];
    ProcessBuilder shell =
        new ProcessBuilder(cores.confine(List.of("bash", "-c", ASK, home, firstJar, kind)));
    shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
    shell.environment().put("QUORATE_NODES", Integer.toString(processes));
    shell.environment().put("JAVA_OPTS", more);
    Process asked = shell.redirectErrorStream(true).start();
    List<String> lines = asked.inputReader().lines().toList();
    if (asked.onExit().join().exitValue() != 0) {
      throw new IOException("the launcher gave no options for the nodes: " + lines);
    }
    return new Jvm(lines.stream().filter(line -> line.startsWith("-")).toList());
  }

  /** The same, for a process that notes its pauses beside this log. */
  public Jvm pausesBeside(Path log) {
    return new Jvm(
        Stream.concat(options.stream(), Stream.of(Pauses.option(log))).toList(), classPath);
  }

  /** The same, with another release's classes. */
  public Jvm on(String other) {
    return new Jvm(options, other);
  }

  /** The same, with this release's. */
  Jvm upgraded() {
    return on(OWN_CLASSES);
  }

  /** The command that runs a main class. */
  public List<String> command(Class<?> main, List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS",
                "-Dorg.slf4j.simpleLogger.showShortLogName=true"));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(INHERITED.asMatchPredicate())
        .forEach(command::add);
    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith("quorate.") || name.startsWith("org.slf4j.simpleLogger."))
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    command.addAll(options);
    command.addAll(List.of("-cp", classPath, main.getName()));
    command.addAll(arguments);
    return command;
  }
}
