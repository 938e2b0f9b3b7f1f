package org.quorate.results.paper;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.audit.Audit;
import org.quorate.audit.AuditReport;
import org.quorate.base.Json;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.group.SigningKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.paper.PaperCounts;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.EnvelopeCode;
import tools.jackson.databind.JsonNode;

/** The paper officer's work, on the frozen election of testdata/vectors/version-3-terms. */
class PaperCountTest {
  private static final Path FOLDER = Path.of("../testdata/vectors/version-3-terms");
  private static final JsonNode VECTORS = Json.MAPPER.readTree(FOLDER.resolve("vectors.json"));

  /** As a German spreadsheet saves it. */
  private static final String SHEET =
      """
      \uFEFFpile;question;answer;papers
      1;1;Yes;2
      1;1;no;
      1;1;spoilt;1
      1;2;3+0;3
      1;3;1+2+3;3
      1;4;2+1+3;3
      1;5;no;1
      1;5;no;2
      1;6;2;1
      2;1;yes;2
      2;2;3+0;2
      2;3;1+2+3;2
      2;4;2+1+3;2
      2;5;no;2
      """
          .replace("\n", "\r\n");

  @TempDir Path dir;

  /** The registrar's list, or empty for none. */
  private String cancelled = "election,old_index,new_index,letters\nID,2,17,kept\n";

  private static String code(int member) {
    return VECTORS.path("envelope_codes").path(member).asString();
  }

  private EnvelopeSort sort(String... lines) throws IOException {
    return sortBy(unsignedRecord(), lines);
  }

  private Path unsignedRecord() throws IOException {
    Path from = FOLDER.resolve("record");
    Path copy = Files.createTempDirectory(dir, "copy").resolve("record");
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(from.relativize(file)));
      }
    }
    Files.delete(copy.resolve("paper"));
    Files.delete(copy.resolve("envelopes"));
    return copy;
  }

  private EnvelopeSort sortBy(Path folder, String... lines) throws IOException {
    SigningKey key =
        SigningKey.decode(
            HexFormat.of().parseHex(VECTORS.path("formats").path("paper_key").asString()));
    try (PublicRecord record = PublicRecord.folder(folder)) {
      AuditReport report = new Audit(record).run();
      String id = Objects.requireNonNull(report.manifest()).idHex();
      return new EnvelopeSort(
          report,
          folder,
          key,
          Files.write(dir.resolve("paper.key"), new byte[0]),
          List.of(),
          Files.write(dir.resolve("received.txt"), List.of(lines)),
          cancelled.isEmpty()
              ? null
              : Files.writeString(dir.resolve("cancelled.csv"), cancelled.replace("ID", id)));
    }
  }

  private EnvelopeSort usual() throws IOException {
    return sort(
        code(14),
        code(0),
        "",
        code(3).toLowerCase(Locale.ROOT).replace('-', ' '),
        code(4),
        code(10),
        code(13));
  }

  private AuditReport sign(EnvelopeSort sort, String sheet) throws IOException {
    return new SignedPaper(sort, Files.writeString(dir.resolve("filled.csv"), sheet), Instant.EPOCH)
        .report();
  }

  private static void assertRefused(String why, Executable step) {
    String said = String.valueOf(assertThrows(IllegalArgumentException.class, step).getMessage());
    assertTrue(said.contains(why), said);
  }

  @Test
  void envelopesAreSetAsideOrPiledAndTheirSheetGivesTheFrozenTotals() throws IOException {
    EnvelopeSort sort = usual();
    sort.writeTo(dir.resolve("counting"));
    assertEquals(
        List.of("2,", ",she voted online", "1,", "1,", "1,", "2,"),
        Files.readAllLines(dir.resolve("counting/piles.csv")).stream()
            .skip(1)
            .map(row -> row.replace("\"", "").split(",", -1))
            .map(cells -> cells[2] + "," + cells[3])
            .toList());
    List<QuestionCount> totals = sign(sort, SHEET).questions();
    assertEquals(
        VECTORS.path("votes").asString(),
        totals.stream()
            .map(q -> q.votes().stream().map(Object::toString).collect(joining(",")))
            .collect(joining(";")));
    assertEquals("[lost, carried, lost]", totals.getLast().decisions().toString());
    assertThrows(FileAlreadyExistsException.class, () -> sort.writeTo(dir.resolve("counting")));
    assertRefused(
        "add up to 0", () -> sign(sort, Files.readString(dir.resolve("counting/counts.csv"))));
  }

  /** B937. The log has replaced the code 2 by 17. */
  @Test
  void anEnvelopeCountsOnceThoughHerCodeWasReplaced() throws IOException {
    for (String[] received : List.of(lasting(2, 4, 10, 13, 14), lasting(17, 2, 4, 10, 13, 14))) {
      EnvelopeSort sort = sort(received);
      assertEquals(List.of(4, 10, 13, 14, 17), sort.accepted.members());
      assertEquals(sign(usual(), SHEET).questions(), sign(sort, SHEET).questions());
    }
    sort(lasting(17, 2)).writeTo(dir.resolve("counting"));
    assertEquals(
        List.of("1,,", ",the envelope of her newer letter came too,yes"),
        Files.readAllLines(dir.resolve("counting/piles.csv")).stream()
            .skip(1)
            .map(row -> row.replace("\"", "").split(",", 3)[2])
            .toList());
  }

  /** B2078. */
  @Test
  void aSheetMayHaveTitlesOrExcelsSeparatorLine() throws IOException {
    List<QuestionCount> plain = sign(usual(), SHEET).questions();
    String rows = SHEET.substring(1);
    for (String sheet :
        List.of(
            "The count of 14 May;;;\n\nCounted by;Ann\n" + rows,
            "The \"big\" count\n" + rows,
            "sep=,\n" + rows.replace(';', ','),
            "\uFEFFsep=;\r\nTitle\r\n" + rows,
            "sep=\t\n" + rows.replace(';', '\t'))) {
      assertEquals(plain, sign(usual(), sheet).questions(), sheet);
    }
    assertRefused("line 1 is above the headings", () -> sign(usual(), "1;1;yes;2\n" + rows));
  }

  @Test
  void aRankingIsCopiedAsItsBoxesStand() throws IOException {
    // Online, A, B and C have 13, 14 and 12 points. All paper, of weight 13, ranks B, C, A.
    assertEquals(
        List.of(13L, 40L, 25L),
        sign(usual(), SHEET.replace("1+2+3", "3+1+2")).questions().get(2).votes());
  }

  /** B732. The difference of the two counts would be one paper. */
  @Test
  void aRecordWithSignedCountsTakesARecountButNoOtherEnvelopes() throws IOException {
    Path signed = FOLDER.resolve("record");
    assertEquals(
        sign(usual(), SHEET).questions().getFirst(),
        sign(sortBy(signed, code(3), code(4), code(10), code(13), code(14)), SHEET)
            .questions()
            .getFirst());
    assertRefused(
        "for other envelopes", () -> sortBy(signed, code(4), code(10), code(13), code(14)));
    assertRefused("for other envelopes", () -> sort(codes(4, 10, 13, 14)));
  }

  private static String[] codes(int... members) {
    return IntStream.of(members).mapToObj(PaperCountTest::code).toArray(String[]::new);
  }

  /** As today's letters have them. The frozen ones lapse with a new code. */
  private static String[] lasting(int... members) throws IOException {
    try (PublicRecord record = PublicRecord.folder(FOLDER.resolve("record"))) {
      Manifest manifest = Objects.requireNonNull(new Audit(record).run().manifest());
      return IntStream.of(members)
          .mapToObj(i -> Credential.parse(manifest, VECTORS.path("codes").path(i).asString()))
          .map(hers -> EnvelopeCode.of(manifest, hers, EnvelopeCode.Rule.LASTING).toString())
          .toArray(String[]::new);
    }
  }

  private PaperCounts publish(String sheet, int... members) throws IOException {
    return publish(unsignedRecord(), sheet, codes(members));
  }

  private PaperCounts publish(Path record, String sheet, String... codes) throws IOException {
    EnvelopeSort sort = sortBy(record, codes);
    new SignedPaper(sort, Files.writeString(dir.resolve("filled.csv"), sheet), Instant.EPOCH)
        .writeTo(record);
    return PaperCounts.decode(sort.manifest, Files.readAllBytes(record.resolve("paper")));
  }

  /** B732. */
  @Test
  void aFreshCopyOfTheRecordTakesARecountButNoOtherEnvelopes() throws IOException {
    Path record = unsignedRecord();
    Path sheet = Files.writeString(dir.resolve("other.csv"), SHEET);
    SignedPaper awaitingHerYes =
        new SignedPaper(sortBy(record, codes(3, 5, 10, 13, 14)), sheet, Instant.EPOCH);
    publish("pile,question,answer,papers");
    Instant first = publish(SHEET, 3, 4, 10, 13, 14).signedAt();

    assertRefused("for other envelopes", () -> sort(codes(3, 4, 5, 10, 13, 14)));
    assertRefused("for other envelopes", () -> sort());
    assertRefused("for other envelopes", () -> awaitingHerYes.writeTo(record));
    assertFalse(Files.exists(record.resolve("paper")));
    assertTrue(publish(SHEET, 14, 13, 10, 4, 3).signedAt().isAfter(first));
  }

  /** B1048. The letters 2 and 17 are one member's. */
  @Test
  void onceCountsAreSignedNoOtherLetterOfHersTakesThePlaceOfTheOneCounted() throws IOException {
    Path record = unsignedRecord();
    Instant first = publish(record, SHEET, lasting(2, 4, 10, 13, 14)).signedAt();
    for (String[] other : List.of(lasting(2, 4, 10, 13, 14, 17), lasting(17, 4, 10, 13, 14))) {
      assertRefused("for other envelopes", () -> sortBy(record, other));
      assertRefused("for other envelopes", () -> sort(other));
    }
    assertTrue(publish(record, SHEET, lasting(14, 13, 10, 4, 2)).signedAt().isAfter(first));
  }

  /** B1048. */
  @Test
  void aRecordAloneDoesNotTellWhichOfHerLettersWasCounted() throws IOException {
    Path record = unsignedRecord();
    String[] counted = lasting(2, 4, 10, 13, 14);
    publish(record, SHEET, counted);
    Path note = dir.resolve("paper.key.signed/paper-" + sortBy(record, counted).manifest.idHex());
    Path kept = Files.move(note, dir.resolve("kept"));
    assertRefused("several letters", () -> sortBy(record, lasting(2, 4, 10, 13, 14, 17)));
    assertRefused("several letters", () -> sort(lasting(17, 4, 10, 13, 14)));
    Files.move(kept, note, StandardCopyOption.REPLACE_EXISTING);
    assertEquals(List.of(4, 10, 13, 14, 17), sortBy(record, counted).accepted.members());
  }

  /** B1050. The frozen counts were signed without the envelope 2, whose code was replaced. */
  @Test
  void aLetterThatSaysANewCodeVoidsItsEnvelopeIsHeldToThat() throws IOException {
    EnvelopeSort recount = sortBy(FOLDER.resolve("record"), codes(2, 3, 4, 10, 13, 14));
    assertEquals(List.of(3, 4, 10, 13, 14), recount.accepted.members());
    assertTrue(recount.text().contains(code(2) + " (line 1): she got a new code"), recount.text());
    assertEquals(sign(usual(), SHEET).questions(), sign(recount, SHEET).questions());
  }

  /** B731. Every question is withheld, since one paper alone weighs 5. */
  @Test
  void papersThatDecideAlikeArePublishedAlike() throws IOException {
    String sheet = SHEET.replaceAll("(?m)^(2;.*);2$", "$1;1");
    List<PaperCounts.Counted> published = publish(sheet, 3, 4, 10, 13).groups();
    assertTrue(published.getFirst().questions().get(1).valid() > 0, "the scores decide nothing");
    assertEquals(published, publish(sheet.replace("2;2;3+0", "2;2;2+1"), 3, 4, 10, 13).groups());
  }

  @Test
  void withNoEnvelopeTheOnlineBallotsDecide() throws IOException {
    EnvelopeSort sort = sort();
    sort.writeTo(dir.resolve("counting"));
    QuestionCount first =
        sign(sort, Files.readString(dir.resolve("counting/counts.csv"))).questions().getFirst();
    assertEquals("[3, 11] [not quorate]", first.votes() + " " + first.decisions());
  }

  /** B1242. */
  @Test
  void theListAndTheSheetReadAlikeHoweverASpreadsheetSavesThem() throws IOException {
    EnvelopeSort sort =
        sort('"' + code(3) + '"', code(4) + ",", " \"" + code(10) + "\"\r", code(13), code(14));
    String reordered =
        SHEET
            .replace("\uFEFFpile;question;answer;papers", "Pile;QUESTION;Answer;Papers")
            .replaceAll("(?m)^(.*);(.*)$", "$2;note;$1")
            .replaceAll("(?m)^(\\d);", "$1,0;");
    assertEquals(sign(usual(), SHEET).questions(), sign(sort, reordered).questions());
    assertRefused("line 3 must hold one whole", () -> sort(code(3), "", code(4) + "," + code(10)));
    assertRefused("papers must", () -> sign(sort, SHEET.replace("Yes;2", "Yes;2.000")));
  }

  @Test
  void aWrongCodeOrCountIsRefusedByItsLine() throws IOException {
    assertRefused("line 2 is not", () -> sort(code(3), code(4).replace("E4-", "E5-")));
    assertRefused("line 1 is not", () -> sort(code(4).replace("E4-", "E9999999999-")));
    assertRefused("line 3 repeats line 1", () -> sort(code(3), code(4), code(3)));
    EnvelopeSort sort = usual();
    assertRefused(
        "pile 2, question 1: the papers add up to 10",
        () -> sign(sort, SHEET.replace("2;1;yes;2", "2;1;yes;10")));
    assertRefused("pile 2, question 6", () -> sign(sort, SHEET + "2;6;1;1"));
    assertRefused(
        "line 2: the answer is not yes or no", () -> sign(sort, SHEET.replace("Yes", "abstain")));
    assertRefused("line 2: papers must", () -> sign(sort, SHEET.replace("Yes;2", "Yes;-2")));
    assertRefused("line 16: pile must", () -> sign(sort, SHEET + "3;1;yes;1"));
    assertRefused("headings", () -> sign(sort, "1;1;yes;3"));
  }

  /** B1602. */
  @Test
  void anEnvelopeOfAReplacedCodeWaitsForTheRegistrarsWord() throws IOException {
    String kept = cancelled;
    cancelled = kept.replace("kept", "Cancelled");
    assertEquals(List.of(4), sort(lasting(2, 4)).accepted.members());
    cancelled = kept.replace("kept", "no");
    assertRefused("line 2", () -> sort(lasting(2, 4)));
    cancelled = kept.replace("ID", "00");
    assertRefused("this election's id", () -> sort(lasting(2, 4)));
    cancelled = "";
    assertRefused("roll cancelled", () -> sort(lasting(2, 4)));
    assertEquals(List.of(4, 17), sort(lasting(17, 4)).accepted.members());
    assertEquals(List.of(4), sort(codes(2, 4)).accepted.members());
  }
}
