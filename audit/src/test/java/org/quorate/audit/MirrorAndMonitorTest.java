package org.quorate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.election.Progress;
import org.quorate.tlog.Merkle;

/** Neither tool reads entries, so these logs hold short texts in place of ballots. */
@ParameterizedClass
@ValueSource(ints = {2, 3})
class MirrorAndMonitorTest {
  private static final int FORK_AT = 300;
  private static TestElection test;

  @Parameter int version;
  @TempDir Path dir;

  @BeforeParameterizedClassInvocation
  static void setUp(int version, @TempDir Path secrets) throws IOException {
    test = new TestElection(secrets, 50, version);
  }

  private Path record(String name, String branch, int size, int... signers) throws IOException {
    List<byte[]> log =
        IntStream.range(0, size)
            .mapToObj(i -> ((i < FORK_AT ? "" : branch) + i).getBytes(UTF_8))
            .toList();
    return test.write(dir.resolve(name), test.manifest, log, signers);
  }

  private Path honest(String name, int size) throws IOException {
    return record(name, "a", size, 1, 2, 3);
  }

  private static PublicRecord all(Path... folders) {
    return PublicRecord.of(Stream.of(folders).map(RecordSource::folder).toList());
  }

  private Path mirror(PublicRecord record) throws IOException {
    Mirror.copy(record, dir.resolve("copy"), Optional.of(test.manifest.idHex()), Progress.NONE);
    return dir.resolve("copy");
  }

  private static Map<String, String> contents(Path folder) throws IOException {
    Map<String, String> files = new TreeMap<>();
    try (Stream<Path> walk = Files.walk(folder)) {
      for (Path file : walk.filter(Files::isRegularFile).toList()) {
        files.put(folder.relativize(file).toString(), Merkle.leaf(Files.readAllBytes(file)).hex());
      }
    }
    return files;
  }

  @Test
  void aMirrorGrowsIntoTheSameFilesAsItsSource() throws Exception {
    Path source = honest("source", 1);
    Mirror mirror = Mirror.open(all(source), dir.resolve("copy"), Optional.empty(), Progress.NONE);
    for (int size : new int[] {1, 200, 256, 700, 65_536, 65_536 + 300}) {
      honest("source", size);
      assertEquals(size, mirror.update().size());
    }
    assertEquals(contents(honest("fresh", 65_536 + 300)), contents(dir.resolve("copy")));
  }

  @Test
  void aSecondRunRepairsDamageAndFetchesNoBundleBeforeIt() throws IOException {
    Path source = honest("source", 1000);
    Path copy = mirror(all(source));
    TestElection.flip(copy.resolve("tile/entries/002"), 9);
    TestElection.flip(copy.resolve("tile/1/000.p/3"), 9);
    byte[] roll = Files.readAllBytes(copy.resolve("roll"));
    Files.write(copy.resolve("roll.part"), Arrays.copyOf(roll, 100));
    Files.delete(copy.resolve("roll"));
    if (version == 2) {
      Files.write(copy.resolve("tables/2.part"), new byte[100]);
      Files.delete(copy.resolve("tables/2"));
    }

    List<String> asked = new CopyOnWriteArrayList<>();
    RecordSource counting =
        (path, offset) -> {
          asked.add(path + "@" + offset);
          return RecordSource.folder(source).open(path, offset);
        };
    mirror(PublicRecord.of(List.of(counting)));
    assertEquals(contents(source), contents(copy));
    assertTrue(asked.contains("roll@100"), asked::toString);
    for (String needless : List.of("roll@0", "tables/1@0", "tile/entries/001@0")) {
      assertFalse(asked.contains(needless), needless);
    }
  }

  @Test
  void aLyingSourceLeavesNoTraceInTheCopy() throws IOException {
    Path source = honest("source", 1000);
    Path liar = honest("liar", 1000);
    for (String file : contents(liar).keySet()) {
      TestElection.flip(liar.resolve(file), -3);
    }
    assertEquals(contents(source), contents(mirror(all(liar, source, liar))));
  }

  @Test
  void aMirrorNeverMovesBackOrToAnotherHistoryOrElection() throws IOException {
    Path copy = mirror(all(honest("source", 600)));
    byte[] head = Files.readAllBytes(copy.resolve("checkpoint"));
    mirror(all(honest("stale", 400)));
    for (int size : new int[] {400, 800}) {
      Path forked = record("forked" + size, "b", size, 2, 3, 4);
      String cause = assertThrows(IOException.class, () -> mirror(all(forked))).getMessage();
      assertTrue(cause.startsWith("the board has forked"), cause);
    }
    assertArrayEquals(head, Files.readAllBytes(copy.resolve("checkpoint")));
    try (Stream<Path> files = Files.list(copy.resolve("evidence"))) {
      assertEquals(
          Set.of(2, 3), EvidenceFile.check(files.toList().getFirst()).evidence().doubleSigners());
    }
    PublicRecord another = all(new TestElection(dir.resolve("other"), 5).election.electionDir());
    assertThrows(
        IllegalArgumentException.class,
        () -> Mirror.copy(another, copy, Optional.empty(), Progress.NONE));
  }

  private List<Path> watch(PublicRecord replicas, Path... authorities) throws IOException {
    try (Monitor monitor =
        new Monitor(
            test.manifest,
            replicas,
            Stream.of(authorities).map(RecordSource::folder).toList(),
            dir.resolve("evidence"),
            _ -> {})) {
      assertTrue(monitor.round());
      return monitor.evidence();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 600, 900})
  void aMonitorWritesAFileThatNamesTheDoubleSigners(int otherSize) throws IOException {
    List<Path> files = watch(all(honest("one", 600), record("other", "b", otherSize, 4, 3, 2)));
    EvidenceFile checked = EvidenceFile.check(files.getFirst());
    assertTrue(checked.evidence().isFork());
    assertEquals(Set.of(2, 3), checked.evidence().doubleSigners());
    assertFalse(checked.text().contains("Replica 1") || checked.text().contains("Replica 4"));

    TestElection.flip(files.getFirst(), 100);
    assertThrows(IllegalArgumentException.class, () -> EvidenceFile.check(files.getFirst()));
  }

  @Test
  void aMonitorCatchesAHeadThatOnlyAnAuthorityWasShown() throws IOException {
    assertEquals(1, watch(all(honest("one", 600)), record("authority", "b", 500, 2, 3, 4)).size());
  }

  @Test
  void aMonitorIgnoresLaggardsButRemembersAcrossRestarts() throws IOException {
    assertEquals(
        List.of(), watch(all(honest("one", 600), honest("behind", 10), dir.resolve("down"))));
    assertEquals(1, watch(all(record("rewritten", "b", 700, 1, 2, 3))).size());
  }
}
