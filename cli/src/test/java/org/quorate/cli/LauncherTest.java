package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the real launcher in a tiny checkout, with shell scripts in place of Maven and Java. */
class LauncherTest {
  @TempDir Path dir;
  private Path checkout;

  @BeforeEach
  void layOut() throws IOException {
    checkout = dir.resolve("a checkout");
    for (String script :
        List.of(
            "quorate",
            "scripts/jdk.sh",
            "scripts/jvm-options.sh",
            "scripts/build.sh",
            "scripts/quick-start.sh")) {
      write(checkout.resolve(script), Files.readString(Path.of("..", script)));
    }
    write(checkout.resolve("pom.xml"), "");
    write(checkout.resolve("cli/src/main/classes.list"), "");
    write(checkout.resolve("cli/src/main/Main.java"), "one");
    write(dir.resolve("jdk/release"), "JAVA_VERSION=\"25.0.1\"\n");
    write(dir.resolve("jdk/bin/javac"), "");
    write(dir.resolve("jdk/bin/java"), "#!/bin/sh\nprintf '%s\\n' \"$@\"\n");
    write(
        dir.resolve("bin/mvn"),
        """
        #!/bin/sh
        echo noise; echo build >> ../builds; sleep 0.5
        grep -q broken cli/src/main/Main.java && exit 1
        mkdir -p lab/target && touch lab/target/quorate-lab-1.jar
        for m in protocol election; do mkdir -p $m/target/fixtures && touch $m/target/fixtures/$m.jar; done
        mkdir -p cli/target/lib && cp cli/src/main/Main.java cli/target/quorate-cli-1.jar
        """);
  }

  static void write(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }

  private Process start() throws IOException {
    ProcessBuilder launcher =
        new ProcessBuilder(checkout.resolve("quorate").toString(), "audit", "a b");
    launcher.environment().clear();
    launcher.environment().put("PATH", dir.resolve("bin") + ":" + System.getenv("PATH"));
    launcher.environment().put("JAVA_HOME", dir.resolve("jdk").toString());
    launcher.environment().put("JAVA_OPTS", "-Xmx1g -Da=b");
    return launcher.redirectError(ProcessBuilder.Redirect.DISCARD).start();
  }

  /** Checks what Java was given, and returns the jar that it would have run. */
  private static Path jarRunBy(Process launcher) throws Exception {
    List<String> args =
        new String(launcher.getInputStream().readAllBytes(), UTF_8).lines().toList();
    assertEquals(0, launcher.waitFor());
    assertFalse(args.contains("noise"));
    assertTrue(
        args.containsAll(List.of("-Xmx1g", "-Da=b", "--add-modules=jdk.incubator.vector", "a b")),
        args::toString);
    return Path.of(args.get(args.indexOf("-cp") + 1)).resolveSibling("quorate-cli-1.jar");
  }

  private int builds() throws IOException {
    return Files.readAllLines(dir.resolve("builds")).size();
  }

  @Test
  void concurrentRunsShareOneBuild() throws Exception {
    List<Process> runs = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      runs.add(start());
    }
    for (Process run : runs) {
      assertEquals("one", Files.readString(jarRunBy(run)));
    }
    assertEquals(1, builds());
  }

  @Test
  void aChangeRebuildsAndLeavesARunningNodesJarsAlone() throws Exception {
    Path first = jarRunBy(start());
    write(checkout.resolve("cli/src/main/Main.java"), "two");
    assertEquals("two", Files.readString(jarRunBy(start())));
    assertEquals("one", Files.readString(first));
    jarRunBy(start());
    assertEquals(2, builds());
  }

  @Test
  void aFailedBuildNeverRunsOldCode() throws Exception {
    jarRunBy(start());
    write(checkout.resolve("cli/src/main/Main.java"), "broken");
    Process run = start();
    assertEquals(0, run.getInputStream().readAllBytes().length);
    assertEquals(1, run.waitFor());
  }

  @Test
  void theLockOfAKilledBuildIsTakenOver() throws Exception {
    Process ended = new ProcessBuilder("true").start();
    ended.waitFor();
    Path builds = Files.createDirectory(checkout.resolve(".build"));
    Files.createSymbolicLink(builds.resolve("lock"), Path.of(Long.toString(ended.pid())));
    assertEquals("one", Files.readString(jarRunBy(start())));
  }
}
