package org.quorate.organiser.electionfile;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.quorate.client.site.Explanations;
import org.quorate.client.site.Explanations.Explanation;
import org.quorate.organiser.DisplayText;

/** The election file's descriptions, links and contact, which the definition does not hold. */
final class UnsignedWords {
  private static final int MAX_DESCRIPTION_CHARS = 5000;
  private static final int MAX_LINK_CHARS = 2000;
  private static final int MAX_CONTACT_CHARS = 500;

  /** With no name before the host, behind which a link could hide where it leads. */
  private static final Pattern WEB_ADDRESS =
      Pattern.compile(
          "(?i)https?://[\\p{L}\\p{N}][\\p{L}\\p{N}.-]*(:[0-9]{1,5})?([/?#][^\\p{Z}\\p{C}<>\"]*)?");

  private final List<String> languages;
  private final int language;

  private UnsignedWords(List<String> languages, int language) {
    this.languages = languages;
    this.language = language;
  }

  /** One for each language. A question and an option each have a table, which may be empty. */
  static List<Explanations> read(
      List<String> languages,
      TomlTable top,
      List<TomlTable> questions,
      List<List<TomlTable>> options) {
    List<Explanations> all = new ArrayList<>();
    for (String tag : languages) {
      UnsignedWords words = new UnsignedWords(languages, all.size());
      all.add(
          new Explanations(
              tag,
              words.explanation(top),
              words.text(top, "contact", MAX_CONTACT_CHARS),
              words.explanations(questions),
              options.stream().map(words::explanations).toList()));
    }
    return all;
  }

  private List<Explanation> explanations(List<TomlTable> tables) {
    return tables.stream().map(this::explanation).toList();
  }

  private Explanation explanation(TomlTable table) {
    String link = text(table, "link", MAX_LINK_CHARS);
    if (!link.isEmpty() && !WEB_ADDRESS.matcher(link).matches()) {
      throw table.wrong(
          "link",
          "must be a web address with no spaces, like \"https://example.org/papers\", and is "
              + DisplayText.quoted(link)
              + ".");
    }
    return new Explanation(text(table, "description", MAX_DESCRIPTION_CHARS), link);
  }

  private String text(TomlTable table, String name, int most) {
    if (!table.has(name)) {
      return "";
    }
    String text = BallotPaper.in(language, table.translated(name, languages));
    if (text.codePointCount(0, text.length()) > most) {
      throw table.wrong(name, "may have %s characters at most.".formatted(DisplayText.count(most)));
    }
    return text;
  }
}
