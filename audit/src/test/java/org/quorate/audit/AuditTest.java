package org.quorate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.protocol.tally.GroupCount;

class AuditTest {
  @TempDir static Path records;
  private static Map<String, SpoiledRecords.Verdict> verdicts;
  private static HttpServer server;

  @BeforeAll
  static void writeAndServe() throws IOException {
    verdicts = SpoiledRecords.write(records);
    server =
        SimpleFileServer.createFileServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            records,
            SimpleFileServer.OutputLevel.NONE);
    server.start();
  }

  @AfterAll
  static void stop() {
    server.stop(0);
  }

  private static Audit inFolder(String name) {
    return new Audit(PublicRecord.folder(records.resolve(name)));
  }

  private static Audit overHttp(String name) {
    return new Audit(
        PublicRecord.at("http://127.0.0.1:" + server.getAddress().getPort() + "/" + name));
  }

  private static void expect(String name, Audit audit) throws IOException {
    expect(name, audit.run());
  }

  private static void expect(String name, AuditReport report) {
    SpoiledRecords.Verdict verdict = verdicts.get(name);
    assertEquals(verdict.ok(), report.ok(), name + ": " + report.text());
    if (verdict.ok()) {
      assertEquals((long) verdict.ballots(), report.ballots());
      assertEquals(verdict.yes(), report.yes());
      assertEquals(verdict.excludedAuthorities(), report.excludedAuthorities());
    } else {
      assertEquals(verdict.entry(), report.problem().entry(), name + ": " + report.text());
      assertNull(report.yes());
    }
  }

  @TestFactory
  Stream<DynamicTest> everyRecordGetsItsVerdict() {
    return DynamicTest.stream(verdicts.keySet().stream(), n -> n, n -> expect(n, inFolder(n)));
  }

  @TestFactory
  Stream<DynamicTest> aWebServerGivesTheSameVerdicts() {
    return DynamicTest.stream(
        verdicts.keySet().stream()
            .filter(name -> name.matches("valid|file-.*|version-2-(valid|file-table.*)")),
        name -> name,
        name -> {
          if (name.endsWith("-missing")) {
            // A host's 404 proves nothing.
            assertThrows(IOException.class, overHttp(name)::run);
          } else {
            expect(name, overHttp(name));
          }
        });
  }

  /** Either a part finds the record invalid, or the merge gives the whole audit's very report. */
  @TestFactory
  Stream<DynamicTest> anAuditInPartsGivesTheSameVerdicts(@TempDir Path folder) {
    return DynamicTest.stream(
        verdicts.keySet().stream().filter(name -> name.matches("(?!version-).*|.*valid")),
        name -> name,
        name -> {
          List<Path> parts = new ArrayList<>();
          for (int number = 1; number <= 3; number++) {
            var outcome =
                inFolder(name)
                    .part(new AuditPart.Which(number, 3), OptionalLong.empty(), Optional.empty());
            if (outcome.part() == null) {
              expect(name, outcome.invalid());
              return;
            }
            parts.addFirst(Files.write(folder.resolve(name + number), outcome.part().encode()));
          }
          assertEquals(inFolder(name).run().json(), inFolder(name).merge(parts).json());
        });
  }

  /** The batch check is randomised and runs on many threads, so one refusal would prove little. */
  @RepeatedTest(150)
  void aBallotWithGoodSignaturesAndABadProofFailsEveryTime() throws IOException {
    expect("version-2-ballot-tau", inFolder("version-2-ballot-tau"));
  }

  @RepeatedTest(20)
  void soDoesOneWhoseEscrowSlotsAreNotProven() throws IOException {
    expect("ballot-z3", inFolder("ballot-z3"));
  }

  @Test
  void theJsonHasTheResultOrTheEntryAndCause() throws IOException {
    String waiting = inFolder("valid-three-wrong-three-right").run().json();
    assertTrue(
        waiting.startsWith(
            "{\"ok\":true,\"ballots\":270,\"yes\":null,\"excluded_authorities\":[1,2,3],"),
        waiting);
    assertTrue(waiting.contains("\"waiting_for\":[7]"), waiting);
    String bad = inFolder("ballot-repeated").run().json();
    assertTrue(bad.endsWith("{\"entry\":261,\"cause\":\"a second ballot of member 3\"}}"), bad);
  }

  @Test
  void theReportSaysWhoSealedAndWhoseSlotsAreInEscrow() throws IOException {
    AuditReport report = inFolder("valid").run();
    Sealing sealing = report.sealing();
    assertEquals(List.of(0L, 20L, 0L, 0L, 20L, 0L, 20L), sealing.escrowByAuthority());
    assertEquals(270, sealing.ballotsBySealer().stream().mapToLong(Long::longValue).sum());
    // One sealer, which was up, sealed all twenty.
    int sealer = sealing.escrowBySealer().indexOf(60L) + 1;
    assertTrue(List.of(1, 3, 4, 6).contains(sealer), sealing::toString);
    assertTrue(report.json().contains("\"escrow_by_authority\":[0,20,0,0,20,0,20]"));
    assertTrue(
        report.text().matches("(?s).*% +60 +0  " + sealer + "\\. Authority.*"), report::text);
  }

  @Test
  void withSectionsTheCountsAndDecisionsGoByWeight() throws IOException {
    AuditReport report = inFolder("sections-valid").run();
    assertEquals(List.of(13L, 5L), report.questions().getFirst().votes());
    assertEquals(List.of(3L, 0L), report.questions().getLast().votes());
    assertEquals(
        List.of(List.of(0), List.of(1, 2)),
        report.outcome().groups().stream().map(GroupCount::sections).toList());
    assertTrue(report.json().contains("\"groups\":[{\"sections\":[0],\"turnout\":{\"ballots\":6,"));
  }

  /** The second has the right points: its first count borrows from the next. */
  @Test
  void aPublishedResultIsOnlyAHint() throws IOException {
    AuditReport right = inFolder("valid-scheduled-close").run();
    String file = new String(MirroredResult.bytesOf(right), UTF_8);
    List<Long> yes = right.yes();
    String start = "\"yes\":[" + yes.get(0) + "," + yes.get(1);
    long base = 1L << right.manifest().parameters().digitBits();
    for (String hint :
        List.of(
            file.replace(start, "\"yes\":[" + (yes.get(0) + 1) + "," + yes.get(1)),
            file.replace(start, "\"yes\":[" + (yes.get(0) + base) + "," + (yes.get(1) - 1)),
            file.replace(start, "\"yes\":[null"),
            "null",
            "<html>")) {
      assertNotEquals(file, hint);
      Files.writeString(records.resolve("valid-scheduled-close/result"), hint);
      assertEquals(yes, inFolder("valid-scheduled-close").run().yes(), hint);
    }
    Files.writeString(records.resolve("valid-scheduled-close/result"), file);
    PublicRecord record = PublicRecord.folder(records.resolve("valid-scheduled-close"));
    assertEquals(List.of(yes), MirroredResult.claimedIn(record, right.manifest()));
  }

  @Test
  void theElectionIdIsEnforced() throws IOException {
    String id = inFolder("valid-no-ballots").run().electionId();
    assertTrue(inFolder("valid-no-ballots").election(id).run().ok());
    assertFalse(inFolder("valid-no-ballots").election("0".repeat(64)).run().ok());
    assertThrows(IllegalArgumentException.class, inFolder("valid").election("abc")::run);
  }
}
