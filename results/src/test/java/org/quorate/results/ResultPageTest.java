package org.quorate.results;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.audit.Audit;
import org.quorate.audit.AuditReport;
import org.quorate.audit.Breakdown;
import org.quorate.audit.FewBallots;
import org.quorate.audit.PaperAudit;
import org.quorate.audit.PaperResult;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.Majority;
import org.quorate.voter.site.ResultWords;

/** The printed result of the frozen election with sections and paper. */
class ResultPageTest {
  private static final Path FROZEN = Path.of("../testdata/vectors/version-3-terms/record");

  private static ElectionResult resultIn(Path folder) throws IOException {
    try (PublicRecord record = PublicRecord.folder(folder)) {
      return ElectionResult.audit(record, Optional.empty(), Progress.NONE);
    }
  }

  /** Everybody has the first question, and one paper is spoilt on it. */
  @Test
  void aSpoiltPaperIsInTheWeightCast() throws IOException {
    ElectionResult result = resultIn(FROZEN);
    assertEquals(
        Objects.requireNonNull(result.breakdown()).weight(),
        result.questions().getFirst().cast(),
        "the weight cast");
  }

  @Test
  void aShareThatJustFailsIsNotPrintedAboveItsMajority() {
    String shown = DisplayText.percent(2, 3, new Majority(2, 3, false));
    assertTrue(3 * Double.parseDouble(shown) <= 200, shown);
    assertEquals("83.4", DisplayText.percent(5, 6, new Majority(5, 6, true)));
    assertEquals("996 of 10,000 members (9.96%)", DisplayText.turnout(996, 10_000, 1000));
  }

  /** B2074. */
  @Test
  void everyTableSaysWhoseFiguresItHoldsAndInWhichUnit() throws IOException {
    ElectionResult result = resultIn(FROZEN);
    String page = new ResultPage(result, "en").text("", null);
    int declaration = page.indexOf("I declare");
    List<String> totals = heads(page.substring(0, declaration));
    List<String> parts = heads(page.substring(declaration));

    assertEquals(
        result.questions().size(), totals.stream().filter(head -> head.contains("<h3>")).count());
    totals.forEach(
        head ->
            assertMatches(
                ".*>(Whole election|Online ballots only|All who were asked: [^<]+)<.*", head));
    assertFalse(parts.isEmpty());
    parts.forEach(
        head -> assertMatches(".*>Only a part: .*(Online|On paper, not verified)<.*", head));
    Stream.concat(totals.stream(), parts.stream())
        .forEach(head -> assertMatches(".*(by weight, not numbers of|others beaten).*", head));
    assertFalse(Pattern.compile("(Abstained|Spoilt on paper): \\d+[,.]").matcher(page).find());
  }

  /** What a browser prints above each table of figures, on every page that holds a row of it. */
  private static List<String> heads(String html) {
    return Pattern.compile("(?s)<table class=\"(?:votes|grid)[^>]*>(.*?)</(?:thead|caption)>")
        .matcher(html)
        .results()
        .map(found -> found.group(1))
        .toList();
  }

  private static void assertMatches(String pattern, String text) {
    assertTrue(text.matches("(?s)" + pattern), text);
  }

  /** B2073. The frozen election has enough ballots everywhere, so this marks three tables. */
  @Test
  void theReportClaimsNoSecrecyAndMarksEachTableWithFewBallots() throws IOException {
    AuditReport report;
    try (PublicRecord record = PublicRecord.folder(FROZEN)) {
      report = PaperAudit.addTo(new Audit(record).run(), record);
    }
    ElectionResult result =
        ElectionResult.of(
            Objects.requireNonNull(report.manifest()),
            report.outcome(),
            report.breakdown().orElseThrow(),
            report.paperResult(),
            new FewBallots(List.of(2), List.of(1), List.of(), List.of(List.of(1))),
            List.of());
    String page = new ResultPage(result, "en").text("", null);
    assertEquals(3, heads(page).stream().filter(head -> head.contains("So few ballots")).count());
    for (String text : List.of(page, ResultFiles.text(result))) {
      assertFalse(text.contains("secret"), text);
      assertTrue(text.contains("can show how those members voted"), text);
    }
  }

  /** B2102. */
  @Test
  void aSectionsOwnQuestionIsHeadedWithItsName() throws IOException {
    ElectionResult result = withOneGroup();
    QuestionTables tables = new QuestionTables(result, "en", new ResultWords("en", ZoneOffset.UTC));
    assertTrue(result.questions().stream().anyMatch(q -> q.sections() != null));
    for (QuestionResult q : result.questions()) {
      List<String> asked = q.sections();
      assertEquals(
          asked == null ? "Whole election" : "All who were asked: " + String.join(" + ", asked),
          tables.total(q).whose());
    }
  }

  /** B2102. */
  @Test
  void aGroupOfAllBallotsDoesNotRepeatTheTotalsAsAPart() throws IOException {
    String page = new ResultPage(withOneGroup(), "en").text("", null);
    assertTrue(page.contains("Here + There"), page);
    assertFalse(page.contains("Only a part: Here"), "the totals are repeated");
  }

  /** As if the election withheld no paper counts, and had all its ballots in one group. */
  private static ElectionResult withOneGroup() throws IOException {
    AuditReport report;
    try (PublicRecord record = PublicRecord.folder(FROZEN)) {
      report = PaperAudit.addTo(new Audit(record).run(), record);
    }
    Breakdown all = report.breakdown().orElseThrow();
    PaperResult paper = Objects.requireNonNull(report.paperResult());
    long ballots = all.groups().stream().mapToLong(Breakdown.Opened::ballots).sum();
    var figures = all.groups().getFirst().questions();
    var merged =
        new Breakdown.Opened(
            List.of("Here", "There"), ballots, ballots, all.weight(), figures, null);
    return ElectionResult.of(
        Objects.requireNonNull(report.manifest()),
        report.outcome(),
        new Breakdown(2, true, all.weight(), all.weight(), 0, all.sections(), List.of(merged)),
        new PaperResult(
            paper.verified(),
            paper.signedAt(),
            List.of(),
            paper.ballots(),
            paper.weight(),
            paper.minimumGroup(),
            List.of(),
            paper.online(),
            paper.paper(),
            paper.groups(),
            paper.totals(),
            paper.byBand()),
        FewBallots.NONE,
        List.of());
  }

  /** B930. */
  @Test
  void eachPartHasItsOwnAbstentions() throws IOException {
    ElectionResult result = resultIn(FROZEN);
    PaperResult paper = Objects.requireNonNull(result.paper());
    List<Long> inAll =
        result.questions().stream()
            .filter(QuestionResult::mayAbstain)
            .map(QuestionResult::abstain)
            .toList();
    Stream<Long> inParts =
        Stream.concat(
                Stream.of(paper.online(), paper.paper()),
                Objects.requireNonNull(result.breakdown()).groups().stream()
                    .map(Breakdown.Opened::questions))
            .flatMap(List::stream)
            .filter(own -> result.questions().get(own.number() - 1).mayAbstain())
            .map(Breakdown.Figures::abstain);

    assertTrue(inAll.stream().anyMatch(count -> count > 0), "nobody abstained");
    assertEquals(
        Stream.concat(inAll.stream(), inParts).toList(),
        Pattern.compile("Abstained: (\\d+)")
            .matcher(new ResultPage(result, "en").text("", null))
            .results()
            .map(printed -> Long.valueOf(printed.group(1)))
            .toList());
  }
}
