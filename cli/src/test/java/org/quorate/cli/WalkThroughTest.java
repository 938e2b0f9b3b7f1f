package org.quorate.cli;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.lab.fixture.FalseClock;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.results.ElectionResult;

/**
 * Runs the shell blocks of the docs on setting up and of the walk-through on a release, changing
 * only their ports and their waits. {@code -Dquorate.installed} names another launcher's folder.
 */
@Tag("prompt")
class WalkThroughTest {
  private static final Pattern BLOCK = Pattern.compile("(?ms)^```sh\n(.*?)^```$");
  private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d+");

  /**
   * The wait for the opening, and the time open. Each is longer than the test may take, so no step
   * can be late. Where the page waits for a time, the script skips to just before it.
   */
  private static final String WAIT = "+ 3600 ))";

  private static final String SKIP_TO =
      """
      skip_to() {
        printf '%+d\\n' $(( $(<"$FAKETIME_TIMESTAMP_FILE") + $1 - 5 - $(date +%s) )) > next-clock
        mv next-clock "$FAKETIME_TIMESTAMP_FILE"
      }
      """;

  private static final String AWAIT_OPENING = "until (( $(date +%s) >= opens ))";
  private static final String AWAIT_CLOSE =
      "until quorate status --election organiser/election | grep";

  /** Stops the nodes if a step fails. The id of a job that has ended may be another's by then. */
  private static final String STOP_JOBS = "trap 'kill $(jobs -pr) 2>/dev/null || true' EXIT\n";

  private static final int LIMIT_MINUTES = 12;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void everyPartyDoesItsPartFromTheDocs() throws Exception {
    String script =
        "(mkdir ../by-files\ncd ../by-files\n%s)\n%s"
            .formatted(blocks("set-up-by-files.md"), blocks("walk-through.md"));
    script = replaceOnce(script, "+ 300 ))", WAIT);
    script = replaceOnce(script, "+ 120 ))", WAIT);
    script = replaceOnce(script, AWAIT_OPENING, "skip_to $opens\n" + AWAIT_OPENING);
    script = replaceOnce(script, AWAIT_CLOSE, "skip_to $closes\n" + AWAIT_CLOSE);
    Path work = Files.createDirectory(dir.resolve("work"));

    String output;
    try (PortBlock ports = PortBlock.reserve()) {
      output = run(ADDRESS.matcher(script).replaceAll(_ -> ports.nextAddress()), work);
    }

    ElectionResult result =
        Json.read(
            Files.readAllBytes(work.resolve("organiser/result/result.json")), ElectionResult.class);
    assertEquals(3, result.ballots());
    assertEquals(1, result.amendments().replaced());
    assertEquals(result.closes().plusSeconds(10), result.endedAt());
    assertEquals(List.of(3L, 1L), result.questions().stream().map(q -> q.yes()).toList());
    assertTrue(output.contains("In the count: yes"), output);
    assertEquals(List.of(), secretsOutsideTheirOwnersFolders(work));
  }

  @Test
  void theFederationsGuideGivesTheTotalsThatItStates() throws Exception {
    Path work = Files.createDirectory(dir.resolve("work"));
    String output = runFederation(blocks("sections.md"), work);

    assertTrue(
        output.contains("Your section: South.\nVotes that your ballot counts as: 5."), output);
    assertTrue(output.matches("(?s).* 8 +11 +- +lost +1\\. Raise.*"), output);
    assertEquals(
        List.of(
            "1,Isles + North,1,Raise the subscription?,,3,1,0",
            "1,Isles + North,2,The North's seat,Ivy,2,,0",
            "1,Isles + North,2,The North's seat,Jo,1,,0",
            "2,South,1,Raise the subscription?,,5,10,0",
            "2,South,3,A hall for the South?,,10,5,0"),
        rows(work.resolve("result/groups.csv")));
    assertEquals(
        List.of("Isles,1,2,1,2,1", "North,3,3,3,3,1", "South,3,3,15,15,2"),
        rows(work.resolve("result/sections.csv")));
    String souths = rows(work.resolve("result/result.csv")).getLast();
    assertTrue(souths.startsWith("3,A hall for the South?,10,5,3,3,"), souths);
    assertTrue(Files.readString(work.resolve("result/result.html")).contains("counted together"));
  }

  @Test
  void thePaperGuideGivesTheTotalsThatItStates() throws Exception {
    String sections = blocks("sections.md");
    String setUp = sections.substring(sections.indexOf("opens=$(("), sections.indexOf("vote() {"));
    String script =
        replaceOnce(blocks("paper.md"), "quorate mail letters", setUp + "quorate mail letters");
    script =
        replaceOnce(
            script,
            "vote Bo no,1,yes",
            """
        link Bo > Bo.code
        printf 'test\\n\\ncast\\n' | quorate vote --election site --id $id --data state \\
          --code-file Bo.code --answers no,1,yes --check 2> Bo.log
        links=($(grep -o 'http://.*' Bo.log))
        second() { printf '%s\\n' "$(link $1 | cut -d'#' -f2 | cut -c1-8)" "${@:2}" '' | quorate check-device --election site --id $id; }
        second Bo ${links[0]} test ${links[1]} $(sed -n 's/.*key on the second device: //p' Bo.log) ${links[2]} cast
        if second Ada ${links[2]} cast; then exit 1; fi
        """);
    Path work = Files.createDirectory(dir.resolve("work"));
    String output = runFederation(script, work);
    assertTrue(
        output.matches("(?s).*were sealed.*1\\) Ivy.*whose mark you gave.*is for another code.*"),
        output);

    assertTrue(output.contains("(line 1): she voted online"), output);
    assertTrue(output.matches("(?s).* 4 +2 +1 +elected +3\\. Treasurer: Lou.*"), output);
    assertEquals(
        List.of(
            "4,3,carried,1,3,3,0,not verified",
            "2,,lost,2,,0,,not verified",
            "3,,carried,1,,2,,not verified",
            "1,,lost,1,,0,,not verified",
            "4,2,carried,2,1,2,1,not verified",
            "1,1,carried,1,1,,,withheld"),
        rows(work.resolve("result/result.csv")).stream()
            .map(row -> row.split(",", -1))
            .map(
                cells ->
                    IntStream.of(2, 3, 7, 12, 13, 14, 15, 16)
                        .mapToObj(c -> cells[c])
                        .collect(joining(",")))
            .toList());
    assertEquals(-1, Files.mismatch(work.resolve("record/paper"), work.resolve("copy/paper")));
    String page = Files.readString(work.resolve("result/result.html"));
    assertTrue(page.contains("not verified") && page.contains("data:image/png"), page);
  }

  private String runFederation(String guide, Path work) throws Exception {
    String script = replaceOnce(guide, "+ 180 ))", WAIT);
    script = replaceOnce(script, AWAIT_OPENING, "skip_to $opens\n" + AWAIT_OPENING);
    try (PortBlock ports = PortBlock.reserve()) {
      return run(ADDRESS.matcher(script).replaceAll(_ -> ports.nextAddress()), work);
    }
  }

  private static List<String> rows(Path csv) throws IOException {
    return Files.readAllLines(csv).stream().skip(1).map(row -> row.replace("\"", "")).toList();
  }

  @Test
  void onlyJobsThatStillRunAreStopped() throws Exception {
    String script =
        """
        kill() { echo "signalled $*"; builtin kill "$1"; }
        sleep 600 >/dev/null &
        echo "signalled $!"
        true &
        while [[ -e /proc/$! ]]; do sleep 0.01; done
        """;
    Path file = Files.writeString(dir.resolve("script"), STOP_JOBS + script);
    Process bash = new ProcessBuilder("bash", file.toString()).start();
    List<String> lines = bash.inputReader().readAllLines();
    assertEquals(List.of(lines.getFirst(), lines.getFirst()), lines);
  }

  private static String blocks(String name) throws IOException {
    String page = Files.readString(Path.of("../docs", name));
    return BLOCK.matcher(page).results().map(block -> block.group(1)).collect(joining());
  }

  private String run(String script, Path work) throws IOException, InterruptedException {
    Path log = dir.resolve("output");
    ProcessBuilder bash =
        new ProcessBuilder(
                "bash",
                Files.writeString(dir.resolve("script"), "set -ex\n" + STOP_JOBS + SKIP_TO + script)
                    .toString())
            .directory(work.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    String given = System.getProperty("quorate.installed");
    Path installed = given == null ? releaseWithoutTheLab() : Path.of(given);
    bash.environment().put("PATH", installed + ":" + System.getenv("PATH"));
    // An optimising compiler costs its many short commands more than it saves them.
    bash.environment().put("JAVA_OPTS", "-Xmx512m -XX:TieredStopAtLevel=1");
    Process keeper = shareAClock(bash.environment());
    Process process = bash.start();
    try {
      boolean ended = process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES);
      String output = Files.readString(log);
      assertTrue(ended && process.exitValue() == 0, "see " + dir + "\n" + output);
      return output;
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
      keeper.outputWriter().close();
    }
  }

  /**
   * libfaketime's first process makes shared memory for the rest. If that were bash, its first
   * subshell would remove it. So the returned process holds it, until its input ends.
   */
  private Process shareAClock(Map<String, String> environment) throws IOException {
    environment.putAll(new FalseClock(dir.resolve("clock")).start());
    ProcessBuilder cat = new ProcessBuilder("cat");
    cat.environment().putAll(environment);
    Process keeper = cat.start();
    keeper.outputWriter().append("ready\n").flush();
    assertEquals("ready", keeper.inputReader().readLine());
    environment.put(
        "FAKETIME_SHARED", "/faketime_sem_%1$d /faketime_shm_%1$d".formatted(keeper.pid()));
    return keeper;
  }

  /** Builds a release, unpacks it and deletes its lab, as an operator may. Returns its folder. */
  private Path releaseWithoutTheLab() throws IOException, InterruptedException {
    Path release = Files.createDirectory(dir.resolve("release"));
    String script =
        """
        archive=$(../scripts/release "$1") && cd "$1" &&
          tar --strip-components=1 -xzf "$archive" && rm -r lab
        """;
    ProcessBuilder bash = new ProcessBuilder("bash", "-c", script, "bash", release.toString());
    Process process = bash.redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertEquals(0, process.waitFor(), output);
    return release;
  }

  private static String replaceOnce(String script, String old, String replacement) {
    assertTrue(script.contains(old) && script.indexOf(old) == script.lastIndexOf(old), old);
    return script.replace(old, replacement);
  }

  private static List<Path> secretsOutsideTheirOwnersFolders(Path work) throws IOException {
    try (Stream<Path> files = Files.walk(work)) {
      return files
          .map(work::relativize)
          .filter(file -> file.toString().matches(".*(\\.key|\\.secret|codes\\.csv)"))
          .filter(file -> !file.toString().matches("[A-Z]\\w+/(backup/)?secret\\.key"))
          .toList();
    }
  }
}
