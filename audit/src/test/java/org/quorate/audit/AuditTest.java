package org.quorate.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.client.reading.PublicRecord;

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
    SpoiledRecords.Verdict verdict = verdicts.get(name);
    AuditReport report = audit.run();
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
        verdicts.keySet().stream().filter(name -> name.matches("valid|file-.*")),
        name -> name,
        name -> expect(name, overHttp(name)));
  }

  /** The batch check is randomised and runs on many threads, so one refusal would prove little. */
  @RepeatedTest(150)
  void aBallotWithGoodSignaturesAndABadProofFailsEveryTime() throws IOException {
    expect("ballot-tau", inFolder("ballot-tau"));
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
  void theElectionIdIsEnforced() throws IOException {
    String id = inFolder("valid-no-ballots").run().electionId();
    assertTrue(inFolder("valid-no-ballots").election(id).run().ok());
    assertFalse(inFolder("valid-no-ballots").election("0".repeat(64)).run().ok());
    assertThrows(IllegalArgumentException.class, inFolder("valid").election("abc")::run);
  }
}
