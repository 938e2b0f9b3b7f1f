package org.quorate.voter.site;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IllformedLocaleException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.quorate.base.Json;
import org.quorate.base.Malformed;
import org.quorate.election.SmallFile;
import org.quorate.protocol.definition.Wording;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The page's own buttons and messages in one language, checked against the English.
 *
 * @param missing the texts that it lacks. A translation that was made for an earlier release always
 *     lacks some
 */
public record Translation(Locale language, Map<String, String> texts, List<String> missing) {
  /** Room for a copy of an earlier release's file, which held every language of its site. */
  private static final int MAX_BYTES = 1 << 20;

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{[a-z]+}");

  /** The languages that come with Quorate. All but English are model-translated. */
  private static final List<String> SHIPPED = List.of("en", "fr", "de", "es", "cy");

  /**
   * Says that a model translated the texts. It is empty in English, and a file may leave it out.
   */
  private static final String MARK = "footer.translated";

  /** Quorate's own texts in this language, for any region. */
  public static Optional<Translation> shipped(String language) throws IOException {
    Optional<String> tag = Wording.find(SHIPPED, Locale::forLanguageTag, language);
    if (tag.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        parse(Site.text(tag.get().equals("en") ? "texts.json" : "texts." + tag.get() + ".json")));
  }

  /**
   * Every text, for readers of this language: from the given translation into it, and where that
   * has none from Quorate's own. A language that has neither gets the first one given, or English.
   */
  public static Map<String, String> textsFor(String language, List<Translation> given)
      throws IOException {
    Optional<Translation> best = Wording.find(given, Translation::language, language);
    if (best.isEmpty()) {
      best = shipped(language).or(() -> given.stream().findFirst());
    }
    Map<String, String> all = new LinkedHashMap<>(parse(Site.text("texts.json")).texts);
    all.put(MARK, "");
    if (best.isPresent()) {
      if (!best.get().missing.isEmpty()) {
        shipped(best.get().language.toLanguageTag()).ifPresent(own -> all.putAll(own.texts));
      }
      all.putAll(best.get().texts);
    }
    return all;
  }

  public static Translation read(Path file) throws IOException {
    String json = SmallFile.readText(file, MAX_BYTES);
    try {
      return parse(json);
    } catch (IllegalArgumentException e) {
      throw new Malformed(file + ": " + e.getMessage(), e);
    }
  }

  static Translation parse(String json) throws IOException {
    JsonNode given = tree(json);
    Map<String, String> texts = new LinkedHashMap<>();
    List<String> missing = new ArrayList<>();
    for (var english : Json.read(Site.englishTexts(), JsonNode.class).properties()) {
      String key = english.getKey();
      String original = english.getValue().asString();
      JsonNode text = given.path(key);
      if (key.equals("version") && !text.equals(english.getValue())) {
        throw new Malformed("the texts must have version \"" + original + "\"");
      }
      if (!text.isString() || text.asString().isBlank()) {
        missing.add(key);
      } else if (placeholders(text.asString()).equals(placeholders(original))) {
        texts.put(key, text.asString());
      } else {
        throw new Malformed(
            "the text \"" + key + "\" must hold just the placeholders " + placeholders(original));
      }
    }
    missing.remove(MARK);
    try {
      Locale language =
          new Locale.Builder().setLanguageTag(texts.getOrDefault("lang", "?")).build();
      return new Translation(language, texts, missing);
    } catch (IllformedLocaleException e) {
      throw new Malformed("\"lang\" must be a language tag, such as de or pt-BR", e);
    }
  }

  private static JsonNode tree(String json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " on line " + e.getLocation().getLineNr();
      throw new Malformed(
          "the texts have bad JSON"
              + line
              + "; start from a copy of the site's texts.json: "
              + e.getOriginalMessage(),
          e);
    }
  }

  private static Set<String> placeholders(String text) {
    return PLACEHOLDER
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
