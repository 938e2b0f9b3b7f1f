package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Wording;
import org.quorate.voter.site.Site;
import org.quorate.voter.site.Translation;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** All that a site's files depend on, beside the release and the manifest. */
final class SiteOptions {
  @Mixin private ExplanationOptions explanations;

  @Option(
      names = "--texts",
      paramLabel = "FILE",
      description = "A translation of texts.json. Repeat it for each language.")
  private List<Path> texts = new ArrayList<>();

  @Option(
      names = "--language",
      paramLabel = "TAG",
      description =
          "For an election in one language: offer the page's own words in en, fr, de, es or cy."
              + " Repeat it for each, the default first.")
  private List<String> languages = new ArrayList<>();

  @Option(
      names = "--checker",
      description = "The page that checks a member's device, for the address in device_check.")
  private boolean checker;

  boolean hasElectionFile() {
    return explanations.isGiven();
  }

  Site site(Manifest manifest) throws IOException {
    return site(manifest, _ -> {});
  }

  /** The same, with a note on each thing that members will miss. */
  Site site(Manifest manifest, Consumer<String> notes) throws IOException {
    List<Wording> wordings = manifest.definition().wordings();
    if (!languages.isEmpty() && wordings.size() > 1) {
      throw new IllegalArgumentException(
          "this election has several languages, and its pages offer those. Leave out --language.");
    }
    List<Translation> translations = new ArrayList<>();
    for (String language : languages) {
      translations.add(
          Translation.shipped(language)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "--language must be en, fr, de, es or cy. Give any other with --texts.")));
    }
    for (Path file : texts) {
      Translation translation = Translation.read(file);
      translations.add(translation);
      if (!translation.missing().isEmpty()) {
        boolean shipped = Translation.shipped(translation.language().toLanguageTag()).isPresent();
        notes.accept(
            "%s lacks these texts, which %s: %s"
                .formatted(
                    file,
                    shipped ? "are taken from Quorate's own" : "stay in English",
                    String.join(", ", translation.missing())));
      }
    }
    for (Wording wording : wordings) {
      String language = wording.language();
      if (!language.isEmpty()
          && Translation.shipped(language).isEmpty()
          && Wording.find(translations, Translation::language, language).isEmpty()) {
        notes.accept(
            "The page's own buttons and messages have no translation into %s. Give one with --texts."
                .formatted(language));
      }
    }
    if (!hasElectionFile()) {
      notes.accept(
          "Without --election-file, the pages show no descriptions, links or contact, and no pictures or colour.");
    }
    Site site = Site.direct(manifest, translations, explanations.read(manifest.definition()));
    Optional<String> address = manifest.definition().deviceChecker();
    if (checker && address.isEmpty()) {
      throw new IllegalArgumentException(
          "this election has no device_check, so it needs no checker.");
    }
    if (!checker) {
      address.ifPresent(
          at ->
              notes.accept(
                  "Another host must serve the device checker at %s. `quorate site --checker` writes it."
                      .formatted(at)));
    }
    return checker ? site.checker() : site;
  }
}
