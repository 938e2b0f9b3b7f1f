package org.quorate.mail;

import com.samskivert.mustache.Template;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Wording;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.voter.site.HtmlFile;
import org.quorate.voter.site.ResultWords;
import org.quorate.voter.site.Translation;

/**
 * What follows a letter where members may vote on paper: the outer envelope's label, and the ballot
 * paper. That is the same for all who have its questions and language, so it names no section or
 * weight, and its options are never in a random order. As on the page, it warns a member whose vote
 * is counted in public.
 */
final class PaperSheets {
  private static final Template ENVELOPE = HtmlFile.template(PaperSheets.class, "envelope");
  private static final Template BALLOT_PAPER = HtmlFile.template(PaperSheets.class, "ballot-paper");

  record Question(int number, String text, String instruction, List<String> boxes) {}

  private record Edition(String language, Sections.Band band) {}

  private final Messages messages;
  private final Definition definition;
  private final Map<Edition, String> ballotPapers = new ConcurrentHashMap<>();

  PaperSheets(Messages messages) {
    this.messages = messages;
    definition = messages.definition;
  }

  String of(Locale language, int band, EnvelopeCode code) {
    BuiltIn words = messages.builtInOrEnglish(language);
    String tag = language.toLanguageTag();
    return ENVELOPE.execute(
            Map.of(
                "language", words.language().toLanguageTag(),
                "title", words.text("paper_title"),
                "steps", words.text("paper_steps"),
                "square", QrCode.drawing(code.toString()),
                "label", words.text("paper_label"),
                "code", code.toString(),
                "contact", messages.about(language).contact()))
        + ballotPapers.computeIfAbsent(
            new Edition(tag, definition.sections().bands().get(band)),
            edition -> ballotPaper(edition, words));
  }

  private String ballotPaper(Edition edition, BuiltIn words) {
    List<Wording> wordings = definition.wordings();
    Wording wording = Wording.find(wordings, edition.language).orElse(wordings.getFirst());
    Map<String, String> texts;
    ResultWords needs;
    try {
      needs = new ResultWords(edition.language, definition.zone());
      texts = Translation.textsFor(edition.language, List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<QuestionRule> rules = definition.rules();
    Sections sections = definition.sections();
    return BALLOT_PAPER.execute(
        Map.of(
            "language", edition.language,
            "title", wording.title(),
            "steps", words.text("paper_ballot"),
            "warning",
                edition.band.isPublic()
                    ? Objects.requireNonNull(texts.get("questions.public"))
                    : "",
            "questions",
                IntStream.range(0, rules.size())
                    .filter(q -> sections.asks(edition.band.section(), q))
                    .mapToObj(q -> question(wording, q, rules.get(q), texts, needs))
                    .toList()));
  }

  private static Question question(
      Wording wording, int q, QuestionRule rule, Map<String, String> texts, ResultWords needs) {
    UnaryOperator<String> text =
        key ->
            texts
                .getOrDefault("questions." + key, "")
                .replace("{choose}", Integer.toString(rule.choose()))
                .replace("{top}", Integer.toString(rule.topScore()));
    List<String> boxes = new ArrayList<>();
    wording.options().get(q).forEach(option -> boxes.add("(" + (boxes.size() + 1) + ") " + option));
    if (boxes.isEmpty()) {
      boxes.addAll(List.of(text.apply("yes"), text.apply("no")));
    }
    if (rule.abstain()) {
      boxes.add(text.apply("abstain"));
    }
    return new Question(
        q + 1,
        wording.questions().get(q),
        (text.apply(instruction(rule)) + " " + needs.rule(rule)).strip(),
        boxes);
  }

  private static String instruction(QuestionRule rule) {
    if (!rule.hasOptions()) {
      return rule.unopposed() ? "unopposed" : "";
    }
    return switch (rule.method()) {
      case VOTES -> rule.choose() > 1 ? "several" : "one";
      case SCORE -> "score";
      case BORDA, SCHULZE -> "rank";
    };
  }
}
