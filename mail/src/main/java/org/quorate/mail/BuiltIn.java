package org.quorate.mail;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.quorate.mail.Messages.Kind;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** The words that come with Quorate in one language. All but the English are model-translated. */
record BuiltIn(Locale language, JsonNode texts) {
  /** English is first. */
  static List<BuiltIn> all() throws IOException {
    List<BuiltIn> all = new ArrayList<>();
    TomlMapper toml = new TomlMapper();
    for (String tag : List.of("en", "fr", "de", "es", "cy")) {
      all.add(new BuiltIn(Locale.of(tag), toml.readTree(Template.resource(tag + ".toml"))));
    }
    return all;
  }

  String text(String name) {
    return texts.required(name).asString().strip();
  }

  /**
   * The same words, for a region that writes its dates in its own way.
   *
   * @param more paragraphs that follow the message itself
   */
  Template template(Kind kind, Locale region, List<String> more) {
    List<String> paragraphs = new ArrayList<>(more);
    paragraphs.addFirst(text(kind.name().toLowerCase(Locale.ROOT)));
    paragraphs.addAll(List.of(text("about"), text("translated")));
    return Template.parse(
        "the built-in %s words".formatted(language.getDisplayName(Locale.ENGLISH)),
        region,
        String.join("\n\n", paragraphs));
  }
}
