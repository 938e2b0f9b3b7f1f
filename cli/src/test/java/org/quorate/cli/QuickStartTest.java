package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;

/** The launcher's class archive, in a tiny release with a shell script in place of Java. */
@Timeout(120)
class QuickStartTest {
  private static final String ARCHIVE = "-XX:SharedArchiveFile=";
  private static final String[] DRILL = {"drill", "workload.json"};
  private static final String[] NODE = {"replica", "run", "--keys", "secret.key"};

  @TempDir Path dir;
  private Path release;
  private final Map<String, String> environment = new HashMap<>();

  @BeforeEach
  void layOut() throws IOException {
    release = dir.resolve("a release");
    for (String script :
        List.of("quorate", "scripts/jdk.sh", "scripts/jvm-options.sh", "scripts/quick-start.sh")) {
      LauncherTest.write(release.resolve(script), Files.readString(Path.of("..", script)));
    }
    LauncherTest.write(release.resolve("lib/classes.list"), "");
    LauncherTest.write(release.resolve("lib/one.jar"), "one");
    Files.createDirectory(release.resolve("lab"));
    LauncherTest.write(dir.resolve("jdk/release"), "JAVA_VERSION=\"25.0.1\"\n");
    LauncherTest.write(dir.resolve("jdk/lib/modules"), "");
    LauncherTest.write(
        dir.resolve("jdk/bin/java"),
        """
        #!/bin/sh
        case "$*" in *-Xshare:dump*) ;; *) printf '%s\\n' "$@"; exit ;; esac
        echo "$*" >> dumps
        for arg; do case $arg in -XX:SharedArchiveFile=*) echo archive > "${arg#*=}" ;; esac; done
        while [ -e hold ]; do sleep 0.05; done
        [ ! -e fail ]
        """);
    Files.createFile(dir.resolve("dumps"));
  }

  /** A node's launcher leaves a copy of itself to make the archive, which writes in the folder. */
  @AfterEach
  void awaitLaunchers() throws Exception {
    Eventually.holds(
        "the end of every launcher in " + release,
        () ->
            ProcessHandle.allProcesses()
                .flatMap(process -> process.info().commandLine().stream())
                .noneMatch(line -> line.contains(release.toString())));
  }

  private Process start(String... args) throws IOException {
    ProcessBuilder launcher = new ProcessBuilder(release.resolve("quorate").toString());
    launcher.command().addAll(List.of(args));
    launcher.environment().keySet().retainAll(List.of("PATH"));
    launcher.environment().put("JAVA_HOME", dir.resolve("jdk").toString());
    launcher.environment().putAll(environment);
    return launcher.directory(dir.toFile()).redirectErrorStream(true).start();
  }

  /** Checks that the command ran with no complaint, and returns the archive that it was given. */
  private static Optional<Path> archiveOf(Process launcher) throws Exception {
    List<String> args =
        new String(launcher.getInputStream().readAllBytes(), UTF_8).lines().toList();
    assertEquals(0, launcher.waitFor());
    assertTrue(args.getFirst().startsWith("--") && args.contains("org.quorate.cli.Main"));
    Optional<String> option = args.stream().filter(arg -> arg.startsWith(ARCHIVE)).findFirst();
    assertEquals(option.isPresent(), args.contains("-XX:+VerifySharedSpaces"));
    return option.map(arg -> Path.of(arg.substring(ARCHIVE.length())));
  }

  private List<String> dumps() throws IOException {
    return Files.readAllLines(dir.resolve("dumps"));
  }

  @Test
  void nodesStartWithoutWaitingAndOneOfThemMakesTheArchiveForLaterStarts() throws Exception {
    Path hold = Files.createFile(dir.resolve("hold"));
    List<Process> nodes = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      nodes.add(start(NODE));
    }
    for (Process node : nodes) {
      assertEquals(Optional.empty(), archiveOf(node));
    }
    Files.delete(hold);
    Eventually.holds("a class archive", () -> !archiveOf(start(NODE)).isEmpty());
    assertEquals(1, dumps().size());
    assertFalse(dumps().getFirst().contains("secret.key"));
  }

  @Test
  void anotherJdkJarOrHeapGetsItsOwnArchive() throws Exception {
    Path first = archiveOf(start(DRILL)).orElseThrow();
    environment.put("JAVA_OPTS", "-Dunrelated=1");
    assertEquals(first, archiveOf(start(NODE)).orElseThrow());

    Files.writeString(dir.resolve("jdk/release"), "JAVA_VERSION=\"25.0.2\"\n");
    assertNotEquals(first, archiveOf(start(DRILL)).orElseThrow());
    Files.writeString(release.resolve("lib/one.jar"), "longer");
    assertTrue(archiveOf(start(DRILL)).isPresent());
    environment.put("JAVA_OPTS", "-Xmx40g -Dunrelated=1");
    assertTrue(archiveOf(start(DRILL)).isPresent());
    assertEquals(4, dumps().size());
    assertTrue(dumps().getLast().contains("-Xmx40g"));
    assertFalse(dumps().getLast().contains("unrelated"));
  }

  @Test
  void aFailedArchiveIsNeverUsedAndIsTriedAgainOnlyLater() throws Exception {
    Path fail = Files.createFile(dir.resolve("fail"));
    assertEquals(Optional.empty(), archiveOf(start(DRILL)));
    Files.delete(fail);
    assertEquals(Optional.empty(), archiveOf(start(DRILL)));
    assertEquals(1, dumps().size());

    try (Stream<Path> left = Files.list(release.resolve("lib/cache"))) {
      Files.setLastModifiedTime(left.findFirst().orElseThrow(), FileTime.fromMillis(0));
    }
    assertTrue(archiveOf(start(DRILL)).isPresent());
  }

  @Test
  void anInstallThatCannotBeWrittenRunsWithoutOneOrUsesTheCacheDirectory() throws Exception {
    // A file in the folder's place stops root too, which permissions would not.
    Files.createFile(release.resolve("lib/cache"));
    assertEquals(Optional.empty(), archiveOf(start(DRILL)));
    environment.put("CACHE_DIRECTORY", dir.resolve("elsewhere").toString());
    assertEquals(dir.resolve("elsewhere"), archiveOf(start(DRILL)).orElseThrow().getParent());
  }

  private List<String> options(String... args) throws IOException {
    return start(args).inputReader().lines().toList();
  }

  private static long heapMib(List<String> options) {
    return options.stream()
        .filter(option -> option.matches("-Xmx\\d+m"))
        .mapToLong(option -> Long.parseLong(option.replaceAll("\\D", "")))
        .sum();
  }

  /** B2810. */
  @Test
  void zgcWorksOnlyInPagesThatTheNodeTouchedAsItStarted() throws Exception {
    Files.createFile(release.resolve("lib/cache"));
    assertFalse(options(NODE).contains("-XX:+UseZGC"), "others may need the memory");
    environment.put("QUORATE_NODES", "1");
    List<String> alone = options(NODE);
    long heap = heapMib(alone);
    boolean hasRoom = heap >= 2048 && Runtime.getRuntime().availableProcessors() > 2;
    assertEquals(hasRoom, alone.contains("-XX:+UseZGC"));
    assertEquals(hasRoom, alone.contains("-XX:SoftMaxHeapSize=" + heap / 2 + "m"));
    assertTrue(
        alone.containsAll(List.of("-Xms" + heap / 2 + "m", "-XX:+AlwaysPreTouch")), "" + alone);
    environment.put("JAVA_OPTS", "-Xmx1g");
    assertFalse(options(NODE).contains("-XX:+UseZGC"), "its heap may be too small");
  }

  @Test
  void aNodeGetsItsShareOfTheMachineUnlessItsOperatorChooses() throws Exception {
    Files.createFile(release.resolve("lib/cache"));
    long alone = heapMib(options(NODE));
    assertTrue(alone >= 384 && alone <= 8192, alone + " MiB");
    environment.put("QUORATE_NODES", "9000");
    assertTrue(
        options(NODE)
            .containsAll(List.of("-XX:ActiveProcessorCount=1", "-XX:+UseSerialGC", "-Xmx384m")));
    environment.put("JAVA_OPTS", "-XX:+UseG1GC -Xmx1g");
    assertEquals(
        List.of("-XX:+UseG1GC", "-Xmx1g"),
        options(NODE).stream().filter(option -> option.matches("-Xm.*|.*GC")).toList());
    environment.put("QUORATE_NODES", "two");
    assertEquals(2, start(NODE).waitFor());
  }

  @Test
  void onlyTheWarningAboutVectorsIsHidden() throws Exception {
    LauncherTest.write(
        dir.resolve("jdk/bin/java"),
        """
        #!/bin/sh
        printf 'WARNING: Using incubator modules: jdk.incubator.vector\\nno memory\\n' >&2
        sleep 1
        """);
    assertEquals(List.of("no memory"), options("audit"));
  }

  @Test
  void shortCommandsAndAnOperatorsOwnChoiceMakeNone() throws Exception {
    assertEquals(Optional.empty(), archiveOf(start("drill")));
    assertEquals(Optional.empty(), archiveOf(start("drill", "--help")));
    assertEquals(Optional.empty(), archiveOf(start("drill", "random", "--seed", "1")));
    environment.put("JAVA_OPTS", "-Xshare:off");
    assertEquals(Optional.empty(), archiveOf(start(DRILL)));
    assertEquals(List.of(), dumps());
  }
}
