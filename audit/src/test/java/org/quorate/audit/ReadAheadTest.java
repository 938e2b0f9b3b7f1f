package org.quorate.audit;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.LeastHeap;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.tlog.Tile;

/** An audit on the least heap, which verifies large ballots far slower than it reads them. */
@Timeout(300)
class ReadAheadTest {
  private static final int QUESTIONS = 4;
  private static final int OPTIONS = 250;
  private static final int BUNDLES = 56;

  @TempDir Path dir;

  static final class Auditing {
    private Auditing() {}

    public static void main(String[] args) throws IOException {
      try (PublicRecord record = PublicRecord.folder(Path.of(args[0]))) {
        System.out.println(new Audit(record).run().problem());
      }
    }
  }

  /** One ballot stands for all, so the verdict comes once the first bundle has been verified. */
  @Test
  void itReadsNoFurtherAheadThanItsHeapHolds() throws Exception {
    List<String> names = IntStream.range(0, OPTIONS).mapToObj(String::valueOf).toList();
    var rules =
        Collections.nCopies(QUESTIONS, QuestionRule.among(names, 1, Majority.MORE_THAN_HALF));
    TestElection test =
        new TestElection(
            LocalElection.offline(TestElection.AUTHORITIES, 4)
                .members(2)
                .questions(QUESTIONS)
                .rules(rules)
                .create(dir.resolve("secrets")));
    byte[] ballot =
        new LocalCaster(test.manifest, test.election.folder(), test.allSecrets())
            .cast(test.keys(0, 1), List.of(new boolean[QUESTIONS * OPTIONS]))
            .getFirst();
    assertTrue(ballot.length > 30_000, ballot.length + " bytes");
    List<byte[]> log = test.openLog(Collections.nCopies(BUNDLES * Tile.WIDTH, ballot));
    Path record = test.write(dir.resolve("record"), log);
    ProcessBuilder audit = LeastHeap.java(dir.resolve("output"), Auditing.class, record.toString());
    audit.command().add(1, "-XX:ActiveProcessorCount=24");
    String said = LeastHeap.run(audit);
    assertTrue(said.contains("entry 2:"), said);
  }
}
