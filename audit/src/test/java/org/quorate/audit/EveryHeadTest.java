package org.quorate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.audit.PageWatch.Verdict;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.voter.site.Site;

/** B933 and B934. A monitor compares every head that it meets, and loses none. */
class EveryHeadTest {
  private static TestElection test;

  @TempDir Path dir;
  private final List<String> said = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void setUp(@TempDir Path secrets) throws IOException {
    test = new TestElection(secrets, 5);
  }

  /** All branches share their first 300 entries. */
  private Path record(String name, String branch, int size) throws IOException {
    return test.write(
        dir.resolve(name),
        IntStream.range(0, size)
            .mapToObj(i -> ((i < 300 ? "" : branch) + i).getBytes(UTF_8))
            .toList());
  }

  private Monitor monitor(Path board) throws IOException {
    PublicRecord replicas = PublicRecord.of(List.of(RecordSource.folder(board)));
    return new Monitor(test.manifest, replicas, List.of(), dir.resolve("out"), said::add);
  }

  private Verdict watchSite(Monitor monitor, String named) throws Exception {
    Site pages = Site.direct(test.manifest, List.of(), List.of());
    try (Host host = new Host(dir.resolve("site"));
        PageWatch watch = new PageWatch(host.address(), pages.files(), dir, said::add)) {
      for (var file : pages.files().entrySet()) {
        TestElection.put(dir.resolve("site").resolve(file.getKey()), file.getValue());
      }
      monitor.round();
      return new CopyWatch(monitor, dir.resolve(named).toString(), watch, said::add).round();
    }
  }

  private void assertProvesAFork(Monitor monitor) throws IOException {
    monitor.settle();
    assertFalse(monitor.evidence().isEmpty(), said::toString);
    assertTrue(EvidenceFile.check(monitor.evidence().getFirst()).evidence().isFork());
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 600, 900})
  void aSitesRecordOfAnotherBranchIsAFork(int size) throws Exception {
    record("site/record", "b", size);
    try (Monitor monitor = monitor(record("board", "a", 600))) {
      assertEquals(Verdict.SAME, watchSite(monitor, "none"), said::toString);
      assertProvesAFork(monitor);
    }
  }

  @Test
  void aSiteMayLagButNotHideItsHead() throws Exception {
    Path hosted = record("site/record", "a", 400);
    try (Monitor monitor = monitor(record("board", "a", 600))) {
      assertEquals(Verdict.SAME, watchSite(monitor, "none"), said::toString);
      assertTrue(monitor.settle() && !monitor.hasConflict(), said::toString);
      TestElection.flip(hosted.resolve("checkpoint"), 0);
      assertEquals(Verdict.UNREACHABLE, watchSite(monitor, "none"), said::toString);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 600, 900})
  void withTheNodesOffTwoCopiesAreCompared(int size) throws Exception {
    record("site/record", "b", size);
    record("named", "a", 600);
    try (Monitor monitor = monitor(dir.resolve("off"))) {
      assertEquals(Verdict.SAME, watchSite(monitor, "named"), said::toString);
      assertProvesAFork(monitor);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 600, 900})
  void withTheNodesOffTwoFilesAreCompared(int size) throws IOException {
    try (Monitor monitor = monitor(dir.resolve("off"))) {
      monitor.offer(record("ours", "a", 600).resolve("checkpoint"));
      monitor.offer(record("theirs", "b", size).resolve("checkpoint"));
      assertFalse(monitor.round());
      assertProvesAFork(monitor);
    }
  }

  @Test
  void aHeadThatNoReplicaExplainsOutlivesARestart() throws IOException {
    Path board = record("board", "a", 600);
    Path alone = Files.copy(record("lost", "b", 900).resolve("checkpoint"), dir.resolve("head"));
    try (Monitor monitor = monitor(board)) {
      monitor.offer(alone);
      assertFalse(monitor.round(), said::toString);
    }
    try (Monitor monitor = monitor(board)) {
      assertFalse(monitor.round(), said::toString);
    }
  }

  @Test
  void theHeadThatAnEarlierReleaseSavedIsCompared() throws IOException {
    TestElection.put(
        dir.resolve("out/." + test.manifest.idHex() + ".checkpoint"),
        Files.readAllBytes(record("before", "b", 400).resolve("checkpoint")));
    try (Monitor monitor = monitor(record("board", "a", 600))) {
      monitor.round();
      assertProvesAFork(monitor);
    }
  }

  @Test
  void bothHeadsStayUntilTheEvidenceIsWrittenAndThenThatStays() throws IOException {
    Path other = record("other", "b", 600).resolve("checkpoint");
    Path board = record("board", "a", 600);
    Path file;
    try (Monitor monitor = monitor(board)) {
      monitor.offer(other);
      monitor.round();
      file = monitor.evidence().getFirst();
    }
    try (Monitor monitor = monitor(board)) {
      monitor.round();
      assertTrue(monitor.hasConflict(), said::toString);
    }

    // No file can take the place of a folder.
    Files.delete(file);
    try (Monitor monitor = monitor(board)) {
      Files.createDirectory(file);
      monitor.offer(other);
      assertFalse(monitor.round(), said::toString);
      assertTrue(monitor.hasConflict() && monitor.evidence().isEmpty(), said::toString);
    }
    Files.delete(file);
    try (Monitor monitor = monitor(dir.resolve("off"))) {
      assertProvesAFork(monitor);
    }
  }
}
