package org.quorate.audit;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.Json;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.group.SigningKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.paper.Envelopes;
import org.quorate.protocol.paper.PaperCounts;
import org.quorate.tlog.Sha256;

/** B931 and B932, on the frozen election with paper. */
class MirroredPaperTest {
  private static final Path FROZEN = Path.of("../testdata/vectors/version-3-terms/record");

  @TempDir Path source;
  @TempDir Path copy;
  private byte[] first;
  private byte[] envelopes;

  @BeforeEach
  void publishTheLog() throws IOException {
    Mirror.copy(PublicRecord.folder(FROZEN), source, Optional.empty(), Progress.NONE);
    first = Files.readAllBytes(FROZEN.resolve("paper"));
    envelopes = Files.readAllBytes(FROZEN.resolve("envelopes"));
  }

  private byte[] signedLater(int seconds, byte[] listed) throws IOException {
    Manifest manifest = ElectionFolder.readManifest(FROZEN);
    String key =
        Json.MAPPER
            .readTree(FROZEN.resolveSibling("vectors.json"))
            .at("/formats/paper_key")
            .asString();
    PaperCounts old = PaperCounts.decode(manifest, first);
    return new PaperCounts(
            old.signedAt().plusSeconds(seconds),
            old.close(),
            Sha256.of(listed),
            old.ballots(),
            old.groups())
        .sign(manifest, SigningKey.decode(HexFormat.of().parseHex(key)));
  }

  private void publish(byte[] counts, byte[] listed) throws IOException {
    Files.write(source.resolve("envelopes"), listed);
    Files.write(source.resolve("paper"), counts);
  }

  private Mirror mirrorOf(Object place) throws IOException {
    return Mirror.open(PublicRecord.at(place.toString()), copy, Optional.empty(), Progress.NONE)
        .withResult();
  }

  private void assertCopyHas(byte[] counts) throws IOException {
    assertArrayEquals(counts, Files.readAllBytes(copy.resolve("paper")));
    assertArrayEquals(envelopes, Files.readAllBytes(copy.resolve("envelopes")));
  }

  @Test
  void aRunningMirrorTakesTheCountsAndARecountAndRepairsThem() throws Exception {
    Mirror mirror = mirrorOf(source);
    mirror.update();
    for (byte[] counts : List.of(first, signedLater(1, envelopes))) {
      publish(counts, envelopes);
      mirror.update();
      assertCopyHas(counts);
      for (String damaged : List.of("paper", "envelopes")) {
        TestElection.flip(copy.resolve(damaged), -1);
        mirror.update();
        assertCopyHas(counts);
      }
      assertEquals(Optional.empty(), mirror.warning());
    }
  }

  @Test
  void aRecountStaysUnlessTheSourcesCountsAreLater() throws Exception {
    byte[] recount = signedLater(60, envelopes);
    publish(recount, envelopes);
    mirrorOf(source).update();
    for (byte[] stale : List.of(first, signedLater(60, envelopes))) {
      publish(stale, envelopes);
      Files.delete(copy.resolve("envelopes"));
      Mirror mirror = mirrorOf(source);
      mirror.update();
      assertCopyHas(recount);
      assertTrue(mirror.warning().orElse("").contains("keeps its paper counts"));
    }
  }

  /** B1240. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageToTheCopysCountsDoesNotBringOlderOnesBack(boolean deleted) throws Exception {
    byte[] recount = signedLater(60, envelopes);
    publish(recount, envelopes);
    mirrorOf(source).update();
    publish(first, envelopes);
    TestElection.flip(copy.resolve("paper"), -1);
    if (deleted) {
      Files.delete(copy.resolve("paper"));
    }
    mirrorOf(source).update();
    assertCopyHas(recount);
  }

  @Test
  void wrongFilesAreNotStored() throws Exception {
    publish(first, envelopes);
    Mirror mirror = mirrorOf(source);
    mirror.update();
    byte[] later = signedLater(60, envelopes);
    byte[] withAnOnlineVoter = new Envelopes(List.of(1, 4, 10, 13, 14)).encode();
    for (List<byte[]> wrong :
        List.of(
            List.of(TestElection.flipped(later, -1), envelopes),
            List.of(later, TestElection.flipped(envelopes, -1)),
            List.of(signedLater(60, withAnOnlineVoter), withAnOnlineVoter))) {
      publish(wrong.getFirst(), wrong.getLast());
      assertThrows(IOException.class, mirror::update);
      assertCopyHas(first);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"paper", "envelopes"})
  void aBrokenDownloadGivesNoVerdictAndNoCopy(String cut) throws Exception {
    try (LengthlessHost host = new LengthlessHost(FROZEN);
        PublicRecord hosted = PublicRecord.at(host.address().toString())) {
      AuditReport online = new Audit(hosted).run();
      assertNotNull(PaperAudit.addTo(online, hosted).paperResult());
      host.cut = cut;
      assertThrows(IOException.class, () -> PaperAudit.addTo(online, hosted));
      assertThrows(IOException.class, mirrorOf(host.address())::update);
      assertFalse(Files.exists(copy.resolve(cut)));
    }
  }

  /** B1607. */
  @Test
  void countsThatCannotBeReadAreNotTakenForNone() throws IOException {
    var locked =
        new PaperFiles(
            ElectionFolder.readManifest(FROZEN),
            (path, _) -> {
              throw new AccessDeniedException(path);
            });
    assertThrows(AccessDeniedException.class, locked::signed);
  }
}
