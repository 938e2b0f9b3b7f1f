package org.quorate.voter.site;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.quorate.base.Json;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/** The voting page's own views in one HTML file, which needs no server and can cast nothing. */
public final class Preview {
  private Preview() {}

  public static String html(
      Definition definition, List<Translation> translations, List<Explanations> explanations)
      throws IOException {
    List<SiteLanguage> languages = SiteLanguage.all(definition, translations, explanations);
    Map<String, Object> words = new HashMap<>();
    for (SiteLanguage language : languages) {
      Map<String, Object> own = new HashMap<>(Map.of("texts", language.texts()));
      language.explanations().ifPresent(given -> own.put("explanations", given));
      words.put(language.tag(), own);
    }
    Map<String, String> pictures = new HashMap<>();
    explanations.stream()
        .flatMap(own -> own.pictures().stream())
        .forEach(picture -> pictures.computeIfAbsent(picture.name(), _ -> picture.dataAddress()));
    int authorities = definition.authorities().size();
    byte[] draft = Manifest.Draft.blank(definition).encode();
    String script = Site.text("preview.js");
    return HtmlFile.template(Site.class, "preview")
        .execute(
            Map.of(
                "languages",
                languages.stream().map(SiteLanguage::tag).collect(joining(" ")),
                "words",
                Json.MAPPER.writeValueAsString(words),
                "pictures",
                Json.MAPPER.writeValueAsString(pictures),
                "draft",
                HexFormat.of().formatHex(draft),
                "authorities",
                Integer.toString(authorities),
                "style",
                Site.text("page.css"),
                "script",
                script,
                "scriptHash",
                Site.policyHash(script)));
  }
}
