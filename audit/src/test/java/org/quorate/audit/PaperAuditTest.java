package org.quorate.audit;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.quorate.base.ByteWriter;
import org.quorate.base.Json;
import org.quorate.base.testing.KnownBug;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.group.Point;
import org.quorate.group.SigningKey;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.escrow.DeviceMark;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.paper.Envelopes;
import org.quorate.protocol.paper.PaperCounts;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.tlog.Sha256;
import org.quorate.tlog.TreeHead;
import tools.jackson.databind.JsonNode;

/** The frozen election with the later terms, and paper counts that its paper officer has bent. */
class PaperAuditTest {
  private static final Path FOLDER = Path.of("../testdata/vectors/version-3-terms");
  private static final JsonNode VECTORS = Json.MAPPER.readTree(FOLDER.resolve("vectors.json"));

  private final AuditReport online;
  private final Manifest manifest;
  private final PaperCounts counts;
  private final SigningKey key = SigningKey.decode(sample("paper_key"));

  PaperAuditTest() throws IOException {
    try (PublicRecord record = PublicRecord.folder(FOLDER.resolve("record"))) {
      online = new Audit(record).election(VECTORS.path("id").asString()).run();
    }
    manifest = Objects.requireNonNull(online.manifest());
    counts = PaperCounts.decode(manifest, sample("paper_counts"));
  }

  private static byte[] sample(String name) {
    return HexFormat.of().parseHex(VECTORS.path("formats").path(name).asString());
  }

  private static String each(AuditReport report, Function<QuestionCount, List<?>> figures) {
    return report.questions().stream()
        .map(count -> figures.apply(count).stream().map(Object::toString).collect(joining(",")))
        .collect(joining(";"));
  }

  @Test
  void theLogAloneDecidesNothingAndWithPaperGivesTheTotals() throws IOException {
    assertEquals(List.of(), online.questions());
    assertTrue(online.text().contains("Nothing is decided"), online.text());
    try (PublicRecord record = PublicRecord.folder(FOLDER.resolve("record"))) {
      AuditReport all = PaperAudit.addTo(online, record);
      assertEquals(VECTORS.path("votes").asString(), each(all, QuestionCount::votes));
      assertEquals(VECTORS.path("decisions").asString(), each(all, QuestionCount::decisions));
      assertEquals(List.of(6), Objects.requireNonNull(all.paperResult()).withheld());
      assertEquals(
          List.of(4L, 3L, 4L), all.sections().stream().map(SectionTurnout::ballots).toList());
    }
  }

  @Test
  void theSamplesAreWrittenAsTheyWereFrozen() {
    assertArrayEquals(sample("definition"), manifest.definition().encode());
    assertArrayEquals(sample("envelopes"), Envelopes.decode(sample("envelopes")).encode());
    assertTrue(
        Arrays.mismatch(sample("paper_counts"), counts.sign(manifest, key))
            >= sample("paper_counts").length - Sizes.SIGNATURE);
    Credential hers = Credential.parse(manifest, VECTORS.path("codes").path(13).asString());
    assertEquals(
        VECTORS.path("envelope_codes").path(13).asString(),
        EnvelopeCode.of(manifest, hers, EnvelopeCode.Rule.LAPSING).toString());
    assertEquals(
        "E13-7HS3-ZT56", EnvelopeCode.of(manifest, hers, EnvelopeCode.Rule.LASTING).toString());
    assertArrayEquals(
        sample("ballot_mark"),
        DeviceMark.of(manifest, EscrowBallot.decode(manifest.parameters(), sample("ballot")))
            .encode());
    BallotShape shape = manifest.parameters().shape(5);
    assertEquals(
        VECTORS.path("tested").asString(),
        AnswerText.format(
            shape.layout(),
            DeviceMark.open(shape, Point.decode(sample("mark")), sample("disclosure"))));
  }

  private void assertRefused(
      String why, TreeHead close, List<Integer> members, List<PaperCounts.Counted> groups) {
    byte[] listed = new Envelopes(members).encode();
    byte[] signed =
        new PaperCounts(counts.signedAt(), close, Sha256.of(listed), counts.ballots(), groups)
            .sign(manifest, key);
    String said =
        String.valueOf(
            assertThrows(
                    IllegalArgumentException.class, () -> PaperAudit.with(online, signed, listed))
                .getMessage());
    assertTrue(said.contains(why), said);
  }

  @Test
  void nobodyCountsTwiceAndNoCountExceedsItsEnvelopes() {
    List<Integer> right = List.of(3, 4, 10, 13, 14);
    List<PaperCounts.Counted> groups = counts.groups();
    assertRefused("voted online", counts.close(), List.of(1, 4, 10, 13, 14), groups);
    assertRefused("was revoked", counts.close(), List.of(2, 4, 10, 13, 14), groups);
    assertRefused("envelope 18", counts.close(), List.of(4, 10, 13, 14, 18), groups);
    assertRefused("numbers of ballots", counts.close(), List.of(3, 4, 5, 13, 14), groups);
    assertRefused("another log", new TreeHead(3, counts.close().root()), right, groups);
    assertRefused("groups", counts.close(), right, groups.reversed());
    assertRefused(
        "cannot give",
        counts.close(),
        right,
        List.of(
            new PaperCounts.Counted(List.of(0, 1), groups.getLast().questions()),
            groups.getLast()));
    assertThrows(IllegalArgumentException.class, () -> new Envelopes(List.of(3, 3)));
  }

  /** Member 5 sent none. The officer uses nothing of hers but her index. */
  @Test
  @KnownBug(id = "B1244", failsWith = "nothing was thrown")
  void thePaperOfficerAloneCannotMakeUpAnEnvelope() {
    assertRefused("envelope 5", counts.close(), List.of(3, 5, 10, 13, 14), counts.groups());
  }

  @Test
  void aChangedByteIsRefusedAndIfSignedBreaksNoReader() {
    byte[] file = sample("paper_counts");
    byte[] listed = sample("envelopes");
    int accepted = 0;
    for (int at = 0; at < file.length - Sizes.SIGNATURE; at++) {
      byte[] changed = TestElection.flipped(file, at);
      assertThrows(IllegalArgumentException.class, () -> PaperAudit.with(online, changed, listed));
      byte[] body = Arrays.copyOf(changed, file.length - Sizes.SIGNATURE);
      byte[] signature =
          key.sign(
              Label.PAPER_COUNTS.text(), new ByteWriter().raw(manifest.id()).raw(body).bytes());
      try {
        var _ =
            PaperAudit.with(online, new ByteWriter().raw(body).raw(signature).bytes(), listed)
                .text();
        accepted++;
      } catch (IllegalArgumentException refused) {
        // Any other exception fails the test.
      }
    }
    assertTrue(accepted > 0, "another time, or a count that is one less, is as possible");
  }
}
