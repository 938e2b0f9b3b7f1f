package org.quorate.client.site;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IllformedLocaleException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.quorate.base.Json;
import org.quorate.election.SmallFile;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The page's own buttons and messages in one language, checked against the English.
 *
 * @param missing the texts that it lacks, which the page shows in English. A translation that was
 *     made for an earlier release always lacks some
 */
public record Translation(Locale language, Map<String, String> texts, List<String> missing) {
  /** Room for a copy of a site's file, with every language in it. */
  private static final int MAX_BYTES = 1 << 20;

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{[a-z]+}");

  public static Translation read(Path file) throws IOException {
    String json = SmallFile.readText(file, MAX_BYTES);
    try {
      return parse(json);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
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
        throw new IllegalArgumentException("the texts must have version \"" + original + "\"");
      }
      if (!text.isString() || text.asString().isBlank()) {
        missing.add(key);
      } else if (placeholders(text.asString()).equals(placeholders(original))) {
        texts.put(key, text.asString());
      } else {
        throw new IllegalArgumentException(
            "the text \"" + key + "\" must hold just the placeholders " + placeholders(original));
      }
    }
    try {
      Locale language =
          new Locale.Builder().setLanguageTag(texts.getOrDefault("lang", "?")).build();
      return new Translation(language, texts, missing);
    } catch (IllformedLocaleException e) {
      throw new IllegalArgumentException("\"lang\" must be a language tag, such as de or pt-BR", e);
    }
  }

  /** A site's texts.json: the first translation, with the others inside it. */
  static byte[] siteFile(List<Translation> all) {
    if (all.stream().map(Translation::language).distinct().count() < all.size()) {
      throw new IllegalArgumentException("two translations have the same \"lang\"; change one");
    }
    Map<String, Object> file = new LinkedHashMap<>(all.getFirst().texts);
    if (all.size() > 1) {
      file.put("more", all.stream().skip(1).map(Translation::texts).toList());
    }
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(file);
  }

  private static JsonNode tree(String json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " on line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException(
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
