package org.quorate.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.voter.site.Translation;

class PaperSheetsTest {
  /** The North's weight 9 is public, and so is the whole South. */
  private static final List<Sections.Band> BANDS =
      List.of(
          new Sections.Band(0, 1, 7, 1, false),
          new Sections.Band(0, 9, 1, 0, true),
          new Sections.Band(1, 1, 3, 0, false),
          new Sections.Band(2, 5, 6, 0, true));

  /** B936, and B1045: it also says what each question needs. */
  @ParameterizedTest
  @ValueSource(strings = {"en", "fr", "de", "es", "cy", "pl"})
  void aMemberWhoIsCountedInPublicIsToldOnHerBallotPaper(String language) throws IOException {
    Definition frozen =
        ElectionFolder.readManifest(Path.of("../testdata/vectors/version-3-terms/record"))
            .definition();
    Sections old = frozen.sections();
    Definition definition =
        frozen.with(
            Term.SECTIONS, new Sections(old.minimum(), old.papers(), old.sections(), BANDS, 0));
    PaperSheets sheets =
        new PaperSheets(new Messages(definition, List.of(), Messages.Kind.LETTER, List.of(), ""));
    String warning =
        SafeText.html(
            Objects.requireNonNull(
                Translation.textsFor(language, List.of()).get("questions.public")));

    for (int band = 0; band < BANDS.size(); band++) {
      String all =
          sheets.of(
              Locale.of(language),
              band,
              new EnvelopeCode(0, "0".repeat(8), EnvelopeCode.Rule.LASTING));
      String ballotPaper = all.substring(all.lastIndexOf("<section"));
      assertTrue(ballotPaper.contains("Accounts?"), ballotPaper);
      Map<String, String> texts = Translation.textsFor(language, List.of());
      for (String rule : List.of("rule.half", "rule.borda", "result.places")) {
        String said = Objects.requireNonNull(texts.get(rule)).replace("{choose}", "1");
        assertTrue(ballotPaper.contains(SafeText.html(said)), said);
      }
      assertEquals(BANDS.get(band).isPublic(), ballotPaper.contains(warning), ballotPaper);
    }
  }
}
