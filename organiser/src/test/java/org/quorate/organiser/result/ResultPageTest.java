package org.quorate.organiser.result;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.audit.Breakdown;
import org.quorate.audit.PaperResult;
import org.quorate.client.reading.PublicRecord;
import org.quorate.election.Progress;
import org.quorate.organiser.DisplayText;
import org.quorate.protocol.definition.Majority;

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
