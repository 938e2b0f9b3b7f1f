package org.quorate.audit;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.LeastHeap;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.Federation;

/** An election whose count may outgrow the heap. */
@Timeout(300)
class AuditRoomTest {
  @TempDir Path dir;

  static final class AuditOrRefusal {
    private AuditOrRefusal() {}

    public static void main(String[] args) throws IOException {
      try (PublicRecord record = PublicRecord.folder(Path.of(args[0]))) {
        System.out.println("valid: " + new Audit(record).run().ok());
      } catch (IllegalStateException refused) {
        System.out.println(refused.getMessage());
      }
    }
  }

  @Test
  void anAuditRefusesAtItsStartAndRunsWithTheHeapThatItNames() throws Exception {
    int lanes = 200;
    TestElection test =
        new TestElection(
            LocalElection.offline(TestElection.AUTHORITIES, 4)
                .version(3)
                .questions(lanes)
                .sections(Federation.societies(500, 1, lanes))
                .answersPerLane(1)
                .create(dir.resolve("secrets")));
    Path record = test.write(dir.resolve("record"), test.openLog(List.of()));
    ProcessBuilder java =
        LeastHeap.java(dir.resolve("output"), AuditOrRefusal.class, record.toString());
    String said = LeastHeap.runWithTheHeapItNames(java);
    assertTrue(said.contains("valid: true"), said);
  }
}
