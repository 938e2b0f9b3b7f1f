package org.quorate.results;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.audit.FewBallots;
import org.quorate.base.Json;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.Proceedings;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Languages;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Wording;
import org.quorate.protocol.entries.Amendment;
import tools.jackson.databind.JsonNode;

class ResultFilesTest {
  private static final Proceedings ENDED =
      new Proceedings(
          Instant.parse("2030-05-14T19:00:00Z"),
          Amendment.Counts.NONE,
          Proceedings.EndedBy.OFFICER,
          Instant.parse("2030-05-02T10:00:00Z"));

  private static final String ROOT = "ab".repeat(32);
  private static final String HOSTILE = "=<script>$1 {{title}}</script>";

  @TempDir static Path dir;
  private static Manifest manifest;

  @BeforeAll
  static void create() throws IOException {
    manifest =
        LocalElection.offline(3, 4)
            .members(10)
            .title("A & B")
            .questions(List.of("Merge?", HOSTILE))
            .create(dir)
            .folder()
            .manifest();
  }

  private static ElectionResult resultOf(Manifest manifest, Outcome outcome) {
    return ElectionResult.of(manifest, outcome, null, null, FewBallots.NONE, List.of(1, 2, 3));
  }

  @Test
  void anAuthorityThatNeverOpenedIsToldFromOneThatWasNotNeeded() throws IOException {
    Outcome outcome =
        new Outcome(
            Outcome.State.FINAL,
            8,
            List.of(6L, 4L),
            List.of(1, 3),
            List.of(),
            List.of(),
            10L,
            ROOT,
            ENDED);
    String all = new ResultPage(resultOf(manifest, outcome), "en").text("", null);
    assertTrue(all.contains("Opened, and not needed") && !all.contains("No opening"), all);
    String two =
        new ResultPage(
                ElectionResult.of(manifest, outcome, null, null, FewBallots.NONE, List.of(1, 3)),
                "en")
            .text("", null);
    assertTrue(two.contains("No opening in this record") && !two.contains("not needed"), two);
  }

  @Test
  void theReportLinksTheSitesRecordAndItsCheckOfReceipts() throws IOException {
    ResultPage page = new ResultPage(resultOf(manifest, counted(4, List.of(1L, 1L), ENDED)), "en");
    for (String ending : List.of("", "/", "/index.html", "/?lang=fr")) {
      String text = page.text("", URI.create("https://example.org/a&b" + ending));
      String site = "https://example.org/a&amp;b/";
      assertTrue(text.contains("quorate audit " + site + "record/ "), text);
      assertTrue(text.contains("href=\"" + site + "record/checkpoint\""), text);
      assertTrue(text.contains("href=\"" + site + "receipt.html\""), text);
      assertTrue(text.contains("web/verifier"), text);
    }
  }

  @Test
  void allThreeFilesHoldTheCountsAndKeepTextAsText() throws IOException {
    Outcome outcome =
        new Outcome(
            Outcome.State.FINAL,
            8,
            List.of(6L, 4L),
            List.of(1, 3),
            List.of(new Outcome.Exclusion(2, List.of(11L))),
            List.of(),
            10L,
            ROOT,
            ENDED);
    ElectionResult result = resultOf(manifest, outcome);

    ResultFiles.write(result, dir);

    assertEquals(
        result, Json.read(Files.readAllBytes(dir.resolve("result.json")), ElectionResult.class));
    assertEquals(
        List.of(
            "\"1\",\"Merge?\",\"6\",\"2\",\"8\",\"10\",\"0\",\"carried\",\"more than half\",\"\",\"officer\",\"2030-05-02T10:00:00Z\"",
            "\"2\",\"'"
                + HOSTILE
                + "\",\"4\",\"4\",\"8\",\"10\",\"0\",\"tied\",\"more than half\",\"\",\"officer\",\"2030-05-02T10:00:00Z\""),
        Files.readAllLines(dir.resolve("result.csv")).subList(1, 3));
    String page = Files.readString(dir.resolve("result.html"));
    for (String part :
        List.of(
            "A &amp; B",
            "=&lt;script&gt;$1 {{title}}&lt;/script&gt;",
            "8 of 10 members (80.0%)",
            "wrong opening, at log position 11",
            manifest.idHex())) {
      assertTrue(page.contains(part), part);
    }
    assertTrue(
        shown(page).contains("1. Merge? Carried Whole election · Votes Yes 6 75.0% No 2 25.0%"),
        shown(page));
    assertFalse(page.matches("(?s).*(<script|src=|href=|url\\().*"));
  }

  @Test
  void optionsThatLookLikeDatesOrNumbersStayTextInASpreadsheet(@TempDir Path other)
      throws IOException {
    List<String> options = List.of("10/12", "007", "2027", "Plan 9");
    Manifest dated =
        LocalElection.offline(3, 4)
            .members(10)
            .questions(List.of("Which?"))
            .rules(List.of(QuestionRule.among(options, 1, Majority.PLURALITY)))
            .create(other)
            .folder()
            .manifest();
    ResultFiles.write(resultOf(dated, counted(4, List.of(1L, 1L, 1L, 1L), ENDED)), other);
    assertEquals(
        List.of("\"'10/12\"", "\"'007\"", "\"2027\"", "\"Plan 9\""),
        Files.readAllLines(other.resolve("result.csv")).stream()
            .skip(1)
            .map(row -> row.split(",", -1)[9])
            .toList());
  }

  @Test
  void aTwoThirdsMotionAndOptionsAreDecidedInEveryFile(@TempDir Path other) throws IOException {
    List<QuestionRule> rules =
        List.of(
            QuestionRule.yesOrNo(true, Majority.atLeast(3, 5)),
            QuestionRule.among(List.of("Ada", HOSTILE, "Cy"), 2, Majority.PLURALITY));
    Manifest mixed =
        LocalElection.offline(3, 4)
            .members(10)
            .questions(List.of("Merge?", "Directors"))
            .rules(rules)
            .create(other)
            .folder()
            .manifest();
    ElectionResult result =
        resultOf(
            mixed,
            new Outcome(
                Outcome.State.FINAL,
                10_010,
                List.of(5999L, 4001L, 70L, 50L, 50L, 9900L),
                List.of(1, 3),
                List.of(),
                List.of(),
                10L,
                ROOT,
                ENDED));

    ResultFiles.write(result, other);

    byte[] json = Files.readAllBytes(other.resolve("result.json"));
    assertEquals(result, Json.read(json, ElectionResult.class));
    JsonNode questions = Json.read(json, JsonNode.class).get("questions");
    assertEquals(
        "10 false \"lost\"",
        questions.at("/0/abstain")
            + " "
            + questions.at("/0/carried")
            + " "
            + questions.at("/0/decision"));
    assertEquals(
        "{\"text\":\"Ada\",\"votes\":70,\"carried\":true,\"decision\":\"carried\"}",
        questions.at("/1/options/0").toString());
    assertFalse(questions.get(1).has("yes"));
    assertEquals(
        "2,Directors,50,,10010,10,9900,tied,plurality,'"
            + HOSTILE
            + ",officer,2030-05-02T10:00:00Z",
        Files.readAllLines(other.resolve("result.csv")).get(3).replace("\"", ""));
    String page = Files.readString(other.resolve("result.html"));
    assertTrue(
        shown(page).contains("Merge? Lost Whole election · Votes Yes 5,999 59.99% No 4,001"),
        shown(page));
    assertFalse(page.contains("<script"));
    assertTrue(
        ResultFiles.text(result).matches("(?s).*5,999 +4,001 +10  lost +1. Merge.*at least 3/5.*"));
  }

  @Test
  void eachLanguageGetsAPageWithCandidatesOnceAndInOrderOfVotes(@TempDir Path other)
      throws IOException {
    List<String> names = List.of("Ada", "Bo", "Cy");
    List<Wording> translations =
        Stream.of("fr", "de", "es", "cy", "it")
            .map(tag -> new Wording(tag, "Title " + tag, List.of("Board " + tag), List.of(names)))
            .toList();
    Manifest board =
        LocalElection.offline(3, 4)
            .members(10)
            .questions(List.of("Board"))
            .rules(List.of(QuestionRule.among(names, 1, Majority.PLURALITY)))
            .languages(new Languages("en", translations))
            .create(other)
            .folder()
            .manifest();
    Instant midnight = Instant.parse("2090-05-15T00:00:00Z");
    Proceedings extended =
        new Proceedings(midnight, Amendment.Counts.NONE, Proceedings.EndedBy.DEADLINE, midnight);
    ElectionResult result = resultOf(board, counted(8, List.of(2L, 1L, 5L), extended));

    ResultFiles.write(result, other);

    String english = shown(Files.readString(other.resolve("result.html")));
    assertTrue(
        english.contains("Cy 5 62.5% Elected Ada 2 25.0% Not elected Bo 1 12.5% Not elected"),
        english);
    assertEquals(english.indexOf("Ada"), english.lastIndexOf("Ada"));
    assertTrue(english.contains("closed on 14 May 2090, 24:00 (UTC), after an extension"), english);
    assertTrue(english.matches(".*I declare .* Name Office Signature Date.*"), english);
    String french = shown(Files.readString(other.resolve("result.fr.html")));
    assertTrue(
        french.matches(
            ".*Title fr .*14 mai 2090.*Board fr Ensemble du scrutin · Voix Cy 5 62,5 % Élu.*modèle d’IA.*"),
        french);
    String italian = shown(Files.readString(other.resolve("result.it.html")));
    assertTrue(italian.contains("Board it Whole election · Votes Cy 5 62.5% Elected"), italian);
    assertTrue(ResultFiles.text(result).matches("(?s).*5 +elected +Cy.*2 +not elected +Ada.*"));
  }

  @Test
  void noBallotsIsNoTie(@TempDir Path other) throws IOException {
    ResultFiles.write(resultOf(manifest, counted(0, List.of(0L, 0L), ENDED)), other);
    for (String name : List.of("result.html", "result.csv", "result.json")) {
      String text = Files.readString(other.resolve(name)).toLowerCase(Locale.ROOT);
      assertTrue(text.contains("no votes") && !text.contains("tied"), text);
    }
  }

  private static Outcome counted(long ballots, List<Long> yes, Proceedings ending) {
    return new Outcome(
        Outcome.State.FINAL, ballots, yes, List.of(1, 3), List.of(), List.of(), 10L, ROOT, ending);
  }

  /** A page's words, on one line. */
  private static String shown(String html) {
    return html.replaceAll("<[^>]*>", " ").replaceAll("(?U)\\s+", " ");
  }

  @Test
  void thereIsNoReportWithoutAResult() {
    Outcome waiting =
        new Outcome(
            Outcome.State.WAITING, 8, null, List.of(), List.of(), List.of(2, 3), 10L, ROOT, ENDED);
    String message =
        assertThrows(IllegalStateException.class, () -> resultOf(manifest, waiting)).getMessage();
    assertTrue(message.contains("waiting for authority 2 (Authority 2), authority 3"), message);
    assertThrows(IllegalStateException.class, () -> resultOf(manifest, Outcome.open(8)));
  }
}
