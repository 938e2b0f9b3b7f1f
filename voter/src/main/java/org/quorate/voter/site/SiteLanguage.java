package org.quorate.voter.site;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Wording;

/**
 * One of the languages that a site offers, with all the unsigned words that it shows in it.
 *
 * @param texts every one of the page's own texts
 * @param explanations empty if the organiser gave none
 */
record SiteLanguage(String tag, Map<String, String> texts, Optional<Explanations> explanations) {

  /**
   * The default comes first. An election in several languages is offered in just those. One in a
   * single language is also offered in those of the translations, around the same questions.
   */
  static List<SiteLanguage> all(
      Definition definition, List<Translation> translations, List<Explanations> explanations)
      throws IOException {
    if (translations.stream().map(Translation::language).distinct().count() < translations.size()) {
      throw new IllegalArgumentException("two translations have the same \"lang\"; change one");
    }
    List<Wording> wordings = definition.wordings();
    List<SiteLanguage> all = new ArrayList<>();
    for (String tag : tags(wordings, translations)) {
      Wording wording =
          wordings.stream()
              .filter(each -> each.language().equals(tag))
              .findFirst()
              .orElse(wordings.getFirst());
      Optional<Explanations> own =
          explanations.stream()
              .filter(each -> each.language().equals(wording.language()))
              .filter(each -> !each.equals(Explanations.none(wording)))
              .findFirst();
      all.add(new SiteLanguage(tag, Translation.textsFor(tag, translations), own));
    }
    return all;
  }

  private static List<String> tags(List<Wording> wordings, List<Translation> translations) {
    if (wordings.size() > 1) {
      return wordings.stream().map(Wording::language).toList();
    }
    List<String> tags = new ArrayList<>();
    translations.stream().map(Translation::language).map(Locale::toLanguageTag).forEach(tags::add);
    String own = wordings.getFirst().language();
    if (!own.isEmpty() && Wording.find(translations, Translation::language, own).isEmpty()) {
      tags.add(own);
    }
    return tags.isEmpty() ? List.of("en") : tags;
  }
}
