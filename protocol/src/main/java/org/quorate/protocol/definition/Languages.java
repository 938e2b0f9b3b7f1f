package org.quorate.protocol.definition;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;

/**
 * The languages of an election.
 *
 * @param first the language of the definition's own title, questions and options
 */
public record Languages(String first, List<Wording> translations) {
  /** The outline of a BCP 47 tag, which keeps it safe in a link, a file name and a page. */
  private static final Pattern TAG = Pattern.compile("[a-z]{2,3}(-[A-Za-z0-9]{2,8}){0,3}");

  private static final int MAX_TRANSLATIONS = 63;

  public Languages {
    translations = List.copyOf(translations);
    Parameters.within(translations.size(), 0, MAX_TRANSLATIONS, "the number of translations");
    Set<String> seen = new HashSet<>();
    checkTag(first, seen);
    translations.forEach(translation -> checkTag(translation.language(), seen));
  }

  /** Refuses a translation that does not have the definition's questions and options. */
  void check(List<QuestionRule> rules) {
    List<Integer> shape = rules.stream().map(rule -> rule.options().size()).toList();
    for (Wording translation : translations) {
      if (translation.questions().size() != rules.size()
          || !translation.options().stream().map(List::size).toList().equals(shape)) {
        throw new Malformed(
            "the translation into " + translation.language() + " has other questions or options");
      }
      DefinitionRules.checkTexts(translation.title(), translation.questions());
      translation.options().forEach(DefinitionRules::checkOptions);
    }
  }

  static Languages read(ByteReader in) {
    return new Languages(in.text(), in.list(in.u8(), Wording::read));
  }

  void write(ByteWriter out) {
    out.text(first).u8(translations.size());
    translations.forEach(translation -> translation.write(out));
  }

  private static void checkTag(String tag, Set<String> seen) {
    if (!TAG.matcher(tag).matches()) {
      throw new Malformed("a language must be a tag such as en, fr or pt-BR");
    }
    if (!seen.add(tag.toLowerCase(Locale.ROOT))) {
      throw new Malformed("the language " + tag + " is given twice");
    }
  }
}
