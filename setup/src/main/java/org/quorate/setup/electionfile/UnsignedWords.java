package org.quorate.setup.electionfile;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.election.DisplayText;
import org.quorate.voter.site.Explanations;
import org.quorate.voter.site.Explanations.Explanation;
import org.quorate.voter.site.Palette;
import org.quorate.voter.site.Picture;

/**
 * The election file's descriptions, links, contact, pictures and colour, which the definition does
 * not hold.
 */
final class UnsignedWords {
  private static final int MAX_DESCRIPTION_CHARS = 5000;
  private static final int MAX_LINK_CHARS = 2000;
  private static final int MAX_CONTACT_CHARS = 500;

  /** With no name before the host, behind which a link could hide where it leads. */
  private static final Pattern WEB_ADDRESS =
      Pattern.compile(
          "(?i)https?://[\\p{L}\\p{N}][\\p{L}\\p{N}.-]*(:[0-9]{1,5})?([/?#][^\\p{Z}\\p{C}<>\"]*)?");

  /** Gives the picture that a setting of a table names. */
  interface Pictures {
    @Nullable Picture of(TomlTable table, String setting);
  }

  private final Pictures pictures;
  private final List<String> languages;
  private final int language;

  private UnsignedWords(List<String> languages, int language, Pictures pictures) {
    this.pictures = pictures;
    this.languages = languages;
    this.language = language;
  }

  /** One for each language. A question and an option each have a table, which may be empty. */
  static List<Explanations> read(
      List<String> languages,
      TomlTable top,
      List<TomlTable> questions,
      List<List<TomlTable>> options,
      Pictures pictures) {
    List<Explanations> all = new ArrayList<>();
    for (String tag : languages) {
      UnsignedWords words = new UnsignedWords(languages, all.size(), pictures);
      all.add(
          new Explanations(
              tag,
              words.explanation(top, "logo"),
              words.text(top, "contact", MAX_CONTACT_CHARS),
              words.explanations(questions),
              options.stream().map(words::explanations).toList(),
              colour(top)));
    }
    return all;
  }

  /** Each file is read once, however many languages show it. */
  static Pictures picturesBeside(Path file) {
    Map<String, Picture> read = new HashMap<>();
    return (table, setting) ->
        read.computeIfAbsent(
            table.text(setting),
            name -> {
              try {
                return Picture.read(file.resolveSibling(name));
              } catch (IOException e) {
                throw table.wrong(
                    setting,
                    "names %s, which cannot be read. Give its path from the election file's folder."
                        .formatted(DisplayText.quoted(name)));
              } catch (IllegalArgumentException e) {
                throw table.wrong(
                    setting, "names %s: %s".formatted(DisplayText.quoted(name), e.getMessage()));
              }
            });
  }

  private static @Nullable Palette colour(TomlTable top) {
    if (!top.has("colour")) {
      return null;
    }
    if (!top.text("colour").matches("#\\p{XDigit}{6}")) {
      throw top.wrong("colour", "must be # and six hexadecimal digits, like \"#7a1f3d\".");
    }
    return Palette.of(Integer.parseInt(top.text("colour").substring(1), 16));
  }

  private List<Explanation> explanations(List<TomlTable> tables) {
    return tables.stream().map(table -> explanation(table, "photo")).toList();
  }

  private Explanation explanation(TomlTable table, String picture) {
    String link = text(table, "link", MAX_LINK_CHARS);
    if (!link.isEmpty() && !WEB_ADDRESS.matcher(link).matches()) {
      throw table.wrong(
          "link",
          "must be a web address with no spaces, like \"https://example.org/papers\", and is "
              + DisplayText.quoted(link)
              + ".");
    }
    return new Explanation(
        text(table, "description", MAX_DESCRIPTION_CHARS),
        link,
        table.has(picture) ? pictures.of(table, picture) : null);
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
