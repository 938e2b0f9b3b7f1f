package org.quorate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.audit.PageWatch.Verdict;
import org.quorate.base.Json;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.Progress;
import org.quorate.voter.site.Site;

/** The pages of an election that has ended, with the mirror's copy beside them. */
class FinishedSiteTest {
  private static TestElection test;
  private static List<byte[]> log;
  private static Site pages;

  @TempDir Path dir;
  private Path site;
  private Path result;
  private Host host;
  private PageWatch watch;
  private final List<String> said = new ArrayList<>();

  @BeforeAll
  static void hold(@TempDir Path secrets) throws IOException {
    test = new TestElection(secrets, 5);
    List<byte[]> whole = test.wholeLog(test.ballots(0, 5));
    log = whole.subList(0, whole.size() - 3);
    pages = Site.direct(test.manifest, List.of(), List.of());
  }

  @BeforeEach
  void publish() throws Exception {
    site = dir.resolve("site");
    result = site.resolve("record/result");
    pages.writeTo(site);
    mirrorOf(log).update();
    host = new Host(site);
    watch = new PageWatch(host.address(), pages.files(), dir.resolve("kept"), said::add);
  }

  @AfterEach
  void stop() {
    watch.close();
    host.close();
  }

  private Mirror mirrorOf(List<byte[]> entries) throws IOException {
    PublicRecord board = PublicRecord.folder(test.write(dir.resolve("board"), entries));
    return Mirror.open(board, site.resolve("record"), Optional.empty(), Progress.NONE).withResult();
  }

  private static List<byte[]> withWrongOpening() {
    List<byte[]> other = test.openLog(test.ballots(0, 1));
    other.add(test.close());
    List<byte[]> longer = new ArrayList<>(log);
    longer.add(test.sign(test.openings(other).getLast()));
    return longer;
  }

  private void changeACount() throws IOException {
    TestElection.flip(result, Files.readString(result).indexOf("\"yes\":[") + 7);
  }

  @Test
  void aChangeToAnyFileIsReported() throws Exception {
    assertEquals(Verdict.SAME, watch.round(), said::toString);
    List<String> unnoticed = new ArrayList<>();
    try (Stream<Path> files = Files.walk(site)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] right = Files.readAllBytes(file);
        Map<String, byte[]> changes =
            Map.of(
                "first bit", TestElection.flipped(right, 0),
                "middle bit", TestElection.flipped(right, right.length / 2),
                "last bit", TestElection.flipped(right, -1),
                "shorter", Arrays.copyOf(right, right.length - 1),
                "longer", Arrays.copyOf(right, right.length + 1));
        for (var change : changes.entrySet()) {
          Files.write(file, change.getValue());
          if (auditPasses() && watch.round() != Verdict.DIFFERENT) {
            unnoticed.add(site.relativize(file) + ": " + change.getKey());
          }
        }
        Files.delete(file);
        if (auditPasses() && watch.round() == Verdict.SAME) {
          unnoticed.add(site.relativize(file) + ": gone");
        }
        Files.write(file, right);
      }
    }
    assertEquals(List.of(), unnoticed);
  }

  /** The monitor's pauses are the only time that passes for this host. */
  private volatile Duration now = Duration.ZERO;

  private synchronized void pass(Duration pause) {
    now = now.plus(pause);
  }

  private Verdict roundOnOurClock() throws Exception {
    var browser = new BrowserFetch(this::pass);
    try (var paced =
        new PageWatch(
            host.address(), _ -> pages.files(), dir.resolve("kept"), said::add, browser)) {
      return paced.round();
    }
  }

  /** B2076. The host takes five requests a second, after a burst of 15. */
  @ParameterizedTest
  @ValueSource(strings = {"429 1", "429", "503", "503 Sun, 06 Nov 1994 08:49:37 GMT"})
  void aLimitOnTheRateSlowsTheMonitorAndRaisesNoAlarm(String refusal) throws Exception {
    AtomicLong busyUntil = new AtomicLong();
    host.quirk =
        (asked, file) -> {
          if (file.startsWith(site.resolve("record"))) {
            return false;
          }
          busyUntil.accumulateAndGet(now.toMillis(), Math::max);
          if (busyUntil.get() - now.toMillis() < 15 * 200) {
            busyUntil.addAndGet(200);
            return false;
          }
          if (refusal.length() > 3) {
            asked.getResponseHeaders().set("retry-after", refusal.substring(4));
          }
          return Host.send(asked, Integer.parseInt(refusal.substring(0, 3)), new byte[1]);
        };
    assertEquals(Verdict.SAME, roundOnOurClock(), said::toString);
    assertTrue(said.toString().contains("slow down"), said::toString);
  }

  /** A browser runs an error page, so a host must not hide a page of its own behind one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void refusalsThatNoPaceEndsStillDiffer(int every) throws Exception {
    AtomicLong asks = new AtomicLong();
    host.quirk =
        (asked, file) ->
            file.toString().endsWith(".html")
                && asks.incrementAndGet() % every == 0
                && Host.send(asked, 429, new byte[1]);
    assertEquals(Verdict.DIFFERENT, roundOnOurClock(), said::toString);
  }

  /** B2076. */
  @Test
  void anAuditWaitsForAHostThatAsksItTo() throws Exception {
    Set<Path> refused = ConcurrentHashMap.newKeySet();
    host.quirk =
        (asked, file) -> {
          if (refused.size() >= 3 || !refused.add(file)) {
            return false;
          }
          asked.getResponseHeaders().set("retry-after", "1");
          return Host.send(asked, refused.size() == 2 ? 503 : 429, new byte[1]);
        };
    try (PublicRecord record = PublicRecord.at(host.address() + "record/")) {
      assertTrue(new Audit(record).run().ok());
    }
  }

  @Test
  void theMonitorSaysWhenPagesLackNoStore() throws Exception {
    for (String value : List.of("no-cache", "private, No-Store")) {
      host.quirk =
          (asked, file) -> {
            if (file.toString().endsWith(".html")) {
              asked.getResponseHeaders().set("cache-control", value);
            }
            return false;
          };
      said.clear();
      assertEquals(Verdict.SAME, watch.round(), said::toString);
      assertEquals(value.equals("no-cache"), said.getFirst().contains("no-store"), said::toString);
    }
  }

  private boolean auditPasses() throws IOException {
    try (PublicRecord copy = PublicRecord.folder(site.resolve("record"))) {
      return new Audit(copy).run().ok();
    }
  }

  @Test
  void aMirrorMendsThePositions() throws Exception {
    Path file = site.resolve("record/positions/0");
    byte[] right = Files.readAllBytes(file);
    TestElection.flip(file, right.length / 2);
    mirrorOf(log).update();
    assertArrayEquals(right, Files.readAllBytes(file));
  }

  @Test
  void theMonitorReportsAChangedCountAndAMirrorMendsIt() throws Exception {
    byte[] right = Files.readAllBytes(result);
    changeACount();
    assertEquals(Verdict.DIFFERENT, watch.round(), said::toString);
    assertTrue(said.getLast().contains("record/result DIFFERS"), said::toString);
    mirrorOf(log).update();
    assertArrayEquals(right, Files.readAllBytes(result));
    assertEquals(Verdict.SAME, watch.round(), said::toString);
  }

  @Test
  void aSourceThatIsBehindDoesNotKeepAMirrorFromMendingIt() throws Exception {
    byte[] right = Files.readAllBytes(result);
    changeACount();
    mirrorOf(log.subList(0, 3)).update();
    assertArrayEquals(right, Files.readAllBytes(result));
  }

  @Test
  void theResultNamesALaterWrongOpening() throws Exception {
    Mirror following = mirrorOf(log);
    following.update();
    test.write(dir.resolve("board"), withWrongOpening());
    following.update();
    Outcome outcome = Json.read(Files.readAllBytes(result), Outcome.class);
    assertEquals(
        List.of(7), outcome.excluded().stream().map(Outcome.Exclusion::authority).toList());
    assertEquals(Verdict.SAME, watch.round(), said::toString);
  }

  @Test
  void aResultBesideALogThatHasNoneIsReportedAndRemoved() throws Exception {
    List<byte[]> waiting = log.subList(0, log.size() - 1);
    test.write(site.resolve("record"), waiting);
    assertEquals(Verdict.DIFFERENT, watch.round(), said::toString);
    mirrorOf(waiting).update();
    assertFalse(Files.exists(result));
    assertEquals(Verdict.SAME, watch.round(), said::toString);
  }

  /** Files arrive in any order, and one that is written in place is short for a while. */
  @Test
  void aRecordThatIsBeingUploadedIsNeitherPassedNorCondemned() throws Exception {
    for (String name :
        List.of("manifest", "checkpoint", "roll", "tile/entries/000.p/" + log.size())) {
      Path file = site.resolve("record").resolve(name);
      byte[] right = Files.readAllBytes(file);
      Files.delete(file);
      assertEquals(Verdict.UNREACHABLE, firstRound(), said::toString);
      Files.write(file, Arrays.copyOf(right, right.length / 2));
      assertEquals(Verdict.UNREACHABLE, firstRound(), said::toString);
      Files.write(file, right);
    }
    assertFalse(Files.exists(dir.resolve("kept")));
    assertEquals(Verdict.SAME, firstRound(), said::toString);
  }

  /** B1246. */
  @Test
  void aMirrorMendsItsManifest() throws Exception {
    Path manifest = site.resolve("record/manifest");
    Files.write(manifest, Arrays.copyOf(test.manifest.encode(), 100));
    mirrorOf(log).update();
    assertEquals(Verdict.SAME, watch.round(), said::toString);
  }

  /** B1245. */
  @Test
  void aChangedFileIsReportedThoughItsCopyCannotBeKept() throws Exception {
    Path obstacle = Files.writeString(dir.resolve("kept"), "");
    Files.writeString(site.resolve("page.js"), "changed");
    assertEquals(Verdict.DIFFERENT, watch.round(), said::toString);
    Files.delete(obstacle);
    assertEquals(Verdict.DIFFERENT, watch.round(), said::toString);
    assertTrue(
        said.getFirst().contains("cannot be kept") && said.getLast().contains("Kept as"),
        said::toString);
  }

  private Verdict firstRound() throws Exception {
    watch.close();
    watch = new PageWatch(host.address(), pages.files(), dir.resolve("kept"), said::add);
    return watch.round();
  }

  @Test
  void aFollowingMirrorTriesTheResultAgainAfterAFailure() throws Exception {
    Files.delete(result);
    Mirror following = mirrorOf(log);
    Path obstacle = Files.createDirectories(result.resolve("obstacle"));
    assertThrows(IOException.class, following::update);
    Files.delete(obstacle);
    Files.delete(result);
    following.update();
    assertTrue(Files.exists(result));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "deflate", "br", "zstd"})
  void theMonitorReadsEachEncodingThatABrowserAsksFor(String encoding) throws Exception {
    for (String added : List.of("", "/* altered */")) {
      host.quirk =
          (asked, file) -> {
            if (!file.endsWith("old-browser.js")
                || !asked.getRequestHeaders().getFirst("accept-encoding").contains(encoding)) {
              return false;
            }
            asked.getResponseHeaders().set("content-encoding", encoding);
            byte[] body = (Files.readString(file) + added).getBytes(UTF_8);
            return Host.send(asked, 200, encoded(encoding, body));
          };
      assertEquals(
          added.isEmpty() ? Verdict.SAME : Verdict.DIFFERENT, watch.round(), said::toString);
    }
  }

  /** Brotli and Zstandard get one block that is stored as it is, so at most 64 KiB. */
  private static byte[] encoded(String encoding, byte[] body) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    switch (encoding) {
      case "br" -> {
        bytes.write(threeBytes((body.length - 1) << 4 | 1 << 20));
        bytes.write(body);
        bytes.write(3);
      }
      case "zstd" -> {
        bytes.write(new byte[] {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd, 0, 0x30});
        bytes.write(threeBytes(body.length << 3 | 1));
        bytes.write(body);
      }
      default -> {
        try (OutputStream out =
            encoding.equals("gzip")
                ? new GZIPOutputStream(bytes)
                : new DeflaterOutputStream(bytes)) {
          out.write(body);
        }
      }
    }
    return bytes.toByteArray();
  }

  private static byte[] threeBytes(int value) {
    return new byte[] {(byte) value, (byte) (value >> 8), (byte) (value >> 16)};
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "deflate", "br", "zstd", "unheard-of"})
  void aFileThatCannotBeDecodedIsNeitherPassedNorCondemned(String encoding) throws Exception {
    host.quirk =
        (asked, _) -> {
          asked.getResponseHeaders().set("content-encoding", encoding);
          return false;
        };
    assertEquals(Verdict.UNREACHABLE, watch.round(), said::toString);
  }

  @Test
  void theMonitorComparesWhateverStatusABrowserTakes() throws Exception {
    host.quirk = (asked, file) -> file.endsWith("page.js") && Host.send(asked, 203, new byte[9]);
    assertEquals(Verdict.DIFFERENT, watch.round(), said::toString);
  }

  @Test
  void theMonitorAsksForThePageAsAMembersLinkDoes() throws Exception {
    host.quirk =
        (asked, _) ->
            asked.getRequestURI().toString().equals("/?lang=en")
                && Host.send(asked, 200, new byte[9]);
    assertEquals(Verdict.DIFFERENT, watch.round(), said::toString);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<x.css>; rel=stylesheet",
        "<a>; rel=preload, <x.css>; REL=\"next StyleSheet\"",
        "<x.css>; rel=\"style\\sheet\""
      })
  void theMonitorReportsAHeaderThatAddsAStyleSheet(String link) throws Exception {
    host.quirk =
        (asked, _) -> {
          asked.getResponseHeaders().add("link", "<page.css>; rel=preload; as=style");
          return false;
        };
    assertEquals(Verdict.SAME, watch.round(), said::toString);
    Host.Quirk harmless = host.quirk;
    host.quirk =
        (asked, file) -> {
          boolean answered = harmless.answers(asked, file);
          asked.getResponseHeaders().add("link", link);
          return answered;
        };
    assertEquals(Verdict.DIFFERENT, watch.round(), said::toString);
  }

  @Test
  void theMonitorReportsARedirectThatItDoesNotFollow() throws Exception {
    host.quirk =
        (asked, file) -> {
          asked.getResponseHeaders().set("location", "/other.html");
          return file.endsWith("index.html") && Host.send(asked, 300, Files.readAllBytes(file));
        };
    assertEquals(Verdict.DIFFERENT, watch.round(), said::toString);
  }

  @ParameterizedTest
  @ValueSource(strings = {"index.html", "page.js", "record/result", "record/positions/0"})
  void aFileThatMayHaveBeenCutIsNeitherPassedNorCondemned(String name) throws Exception {
    try (LengthlessHost cutting = new LengthlessHost(site);
        PageWatch pageWatch =
            new PageWatch(cutting.address(), pages.files(), dir.resolve("kept"), said::add)) {
      assertEquals(Verdict.SAME, pageWatch.round(), said::toString);
      cutting.cut = name;
      assertEquals(Verdict.UNREACHABLE, pageWatch.round(), said::toString);
    }
  }

  @Test
  void anAuditDoesNotCondemnAResultThatMayHaveBeenCut() throws Exception {
    try (LengthlessHost cutting = new LengthlessHost(site.resolve("record"));
        PublicRecord record = PublicRecord.at(cutting.address().toString())) {
      AuditReport report = new Audit(record).run();
      assertFalse(MirroredResult.isWrongIn(record, report));
      cutting.cut = "result";
      assertThrows(IOException.class, () -> MirroredResult.isWrongIn(record, report));
    }
  }

  @Test
  void aFollowingMirrorRestoresAnyFileThatIsLost() throws Exception {
    Mirror following = mirrorOf(log);
    following.update();
    try (Stream<Path> files = Files.walk(site.resolve("record"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] right = Files.readAllBytes(file);
        Files.delete(file);
        following.update();
        assertArrayEquals(right, Files.readAllBytes(file), file::toString);
      }
    }
  }

  @Test
  void aFollowingMirrorRestoresAnyFileThatIsCut() throws Exception {
    Mirror following = mirrorOf(log);
    following.update();
    try (Stream<Path> files = Files.walk(site.resolve("record"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] right = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(right, right.length / 2));
        following.update();
        assertArrayEquals(right, Files.readAllBytes(file), file::toString);
      }
    }
  }

  @Test
  void aFollowingMirrorFillsASiteThatIsWrittenAnew() throws Exception {
    Files.move(site.resolve("record"), dir.resolve("first"));
    Mirror following = mirrorOf(log.subList(0, 3));
    following.update();
    Files.move(site, dir.resolve("old"));
    assertThrows(IOException.class, following::update);
    pages.writeTo(site);
    test.write(dir.resolve("board"), log);
    following.update();
    assertTrue(auditPasses());
    assertTrue(Files.exists(result));
  }

  @Test
  void aFollowingMirrorMendsDamageThatOnlyItsAuditShows() throws Exception {
    Mirror following = mirrorOf(log);
    following.update();
    Path roll = site.resolve("record/roll");
    FileTime written = Files.getLastModifiedTime(roll);
    TestElection.flip(roll, -1);
    Files.setLastModifiedTime(roll, written);
    test.write(dir.resolve("board"), withWrongOpening());
    assertThrows(IOException.class, following::update);
    following.update();
    assertTrue(auditPasses());
    assertTrue(Files.exists(result));
  }

  @Test
  void aFollowingMirrorSaysThatTheRecordItselfFailsTheAudit() throws Exception {
    Files.move(site.resolve("record"), dir.resolve("first"));
    List<byte[]> invalid = new ArrayList<>(log);
    invalid.set(2, log.get(1));
    Mirror following = mirrorOf(invalid);
    assertThrows(
        InterruptedException.class,
        () ->
            following.follow(
                line -> {
                  said.add(line);
                  Thread.currentThread().interrupt();
                }));
    assertTrue(said.getLast().contains("fails the audit"), said::toString);
  }
}
