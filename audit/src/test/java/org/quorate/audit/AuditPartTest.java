package org.quorate.audit;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Sha256;

/** What the merge of an audit's parts takes, and what it refuses. */
class AuditPartTest {
  @TempDir static Path folder;
  private static TestElection test;
  private static List<byte[]> ballots;
  private static Path record;
  private static Path first;
  private static Path second;

  @BeforeAll
  static void auditTwoParts() throws IOException {
    test = new TestElection(folder.resolve("secrets"), 300);
    ballots = test.ballots(0, 300);
    record = test.write(folder.resolve("record"), test.wholeLog(ballots));
    first = part(record, 1, 2, 280);
    second = part(record, 2, 2, 280);
  }

  private static Path part(Path of, int number, int count, long size) throws IOException {
    var outcome =
        new Audit(PublicRecord.folder(of))
            .part(new AuditPart.Which(number, count), OptionalLong.of(size), Optional.empty());
    return file(outcome.part().encode());
  }

  private static Path file(byte[] bytes) throws IOException {
    return Files.write(Files.createTempFile(folder, "part", ""), bytes);
  }

  private static AuditReport merge(Path of, Path... parts) throws IOException {
    return new Audit(PublicRecord.folder(of)).merge(List.of(parts));
  }

  private static void refuses(String cause, Path of, Path... parts) {
    String said = assertThrows(IllegalArgumentException.class, () -> merge(of, parts)).getMessage();
    assertTrue(said.contains(cause), said);
  }

  @Test
  void theMergeVerifiesWhatFollowsTheParts() throws IOException {
    assertEquals(TestElection.yes(300), merge(record, second, first).yes());
    for (byte[] wrong : List.of(ballots.get(3), TestElection.flipped(ballots.get(290), -20))) {
      List<byte[]> log = test.openLog(ballots);
      log.set(291, wrong);
      Path spoiled = test.write(Files.createTempDirectory(folder, "spoiled"), log);
      assertEquals(291, merge(spoiled, first, second).problem().entry());
    }
  }

  @Test
  void itNeedsEachPartOfOneCutOnce() throws IOException {
    refuses("without part 2/2", record, first);
    refuses("without part 1/2", record, second);
    refuses("given twice", record, first, second, second);
    refuses("the same N and --size", record, first, part(record, 2, 3, 280));
    refuses("the same N and --size", record, first, part(record, 2, 2, 281));
  }

  @Test
  void itRefusesAPartOfAnotherLogOrElection() throws IOException {
    List<byte[]> log = test.openLog(ballots);
    Collections.swap(log, 270, 271);
    Path fork = test.write(folder.resolve("fork"), log);
    refuses("another log", record, first, part(fork, 2, 2, 280));
    refuses("another log", fork, first, second);
    refuses("has only 5", test.write(folder.resolve("short"), log.subList(0, 5)), first, second);

    TestElection other = new TestElection(folder.resolve("other-secrets"), 2);
    Path others = other.write(folder.resolve("other"), other.openLog(List.of()));
    refuses("another election", record, part(others, 1, 1, 1));
  }

  @Test
  void itRefusesADamagedFile() throws IOException {
    byte[] whole = Files.readAllBytes(second);
    refuses("damaged", record, first, file(TestElection.flipped(whole, 110)));
    refuses("damaged", record, first, file(Arrays.copyOf(whole, whole.length - 1)));
    refuses("not a file that", record, first, file(new byte[0]));
  }

  /** Each input has a right checksum, so that it reaches the parser. */
  @Test
  void aChangedFileIsRefusedOrReadExactly() throws IOException {
    byte[] whole = Files.readAllBytes(part(record, 2, 2, 303));
    Random random = new Random(1);
    for (int run = 0; run < 3000; run++) {
      byte[] body = Arrays.copyOf(whole, whole.length - Hash.SIZE - (run % 10 == 0 ? run / 10 : 0));
      body[random.nextInt(run % 2 == 0 ? 350 : body.length)] = (byte) random.nextInt();
      byte[] input = new ByteWriter().raw(body).raw(Sha256.of(body)).bytes();
      try {
        assertArrayEquals(input, AuditPart.decode(test.manifest, input).encode());
      } catch (Malformed refused) {
        assertNotNull(refused.getMessage());
      }
    }
  }
}
