package org.quorate.mail;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.quorate.election.SmallFile;
import org.quorate.memberlist.Headings;

/**
 * The words of a mail or a letter in one language: a "Subject:" line, and a body. {@code {{name}}}
 * stands for a member's value, and {@code {{name|member}}} also says what to write if it is empty.
 */
record Template(String source, Locale language, String subject, String body) {
  private static final int MAX_BYTES = 64 * 1024;
  private static final Pattern PARTS =
      Pattern.compile("(?is)\\s*+subject\\h*+:\\h*+(\\V++)\\s++(.++)");
  private static final Pattern SLOT = Pattern.compile("\\{\\{([^{}|\\v]++)(?:\\|([^{}\\v]*+))?}}");

  /** A language, and perhaps a script and a region, as in fil, zh-Hant-TW or es-419. */
  private static final Pattern TAG =
      Pattern.compile("[a-z]{2,3}(-[A-Za-z]{4})?(-[A-Za-z]{2}|-[0-9]{3})?");

  /**
   * Reads a file that is named for its language, such as cy.txt or code.pt-BR.txt. One whose name
   * gives none is taken to be in the election's first, or else in English.
   */
  static Template read(Path file, List<Locale> ofElection) throws IOException {
    Locale language =
        endings(String.valueOf(file.getFileName())).stream()
            .flatMap(ending -> language(ending, ofElection).stream())
            .findFirst()
            .orElse(ofElection.isEmpty() ? Locale.ENGLISH : ofElection.getFirst());
    return parse(file.toString(), language, SmallFile.readText(file, MAX_BYTES));
  }

  /** What may be a tag before the extension, the longest first: code-pt-BR, pt-BR and BR. */
  private static List<String> endings(String name) {
    List<String> words = List.of(name.replaceFirst("\\.\\w+$", "").split("[._-]", -1));
    return IntStream.range(0, words.size())
        .mapToObj(first -> String.join("-", words.subList(first, words.size())))
        .toList();
  }

  private static Optional<Locale> language(String ending, List<Locale> ofElection) {
    Locale tag = Locale.forLanguageTag(ending);
    boolean isNamed = ofElection.stream().anyMatch(l -> l.toLanguageTag().equalsIgnoreCase(ending));
    return isNamed || (TAG.matcher(ending).matches() && isReal(tag))
        ? Optional.of(tag)
        : Optional.empty();
  }

  /** The "de-vote" of code-de-vote.txt has the form of a language and a script too. */
  private static boolean isReal(Locale tag) {
    return isKnown(tag, Locale::getLanguage, Locale.getISOLanguages())
        && isKnown(tag, Locale::getCountry, Locale.getISOCountries())
        && isKnown(tag, Locale::getScript);
  }

  /** Whether this part of the tag is absent, in the list, or part of a locale that Java has. */
  private static boolean isKnown(Locale tag, Function<Locale, String> part, String... listed) {
    String own = part.apply(tag);
    return own.isEmpty()
        || List.of(listed).contains(own)
        || Locale.availableLocales().map(part).anyMatch(own::equals);
  }

  static String resource(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(Template.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  static Template parse(String source, Locale language, String text) {
    Matcher parts = PARTS.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          source
              + " must be plain text, with a first line like \"Subject: Your code\" and then the message.");
    }
    String rest = SLOT.matcher(text).replaceAll("");
    if (rest.contains("{{") || rest.contains("}}")) {
      throw new IllegalArgumentException(source + " has a {{ or a }} without its partner.");
    }
    return new Template(source, language, parts.group(1).strip(), parts.group(2).strip() + "\n");
  }

  /** As a file would hold it. */
  String text() {
    return "Subject: " + subject + "\n\n" + body;
  }

  /** Whether its subject or its body asks for this value. */
  boolean has(String key) {
    return slots(subject + "\n" + body).contains(key);
  }

  /** The keys of the values that a text asks for. */
  static Set<String> slots(String text) {
    Set<String> keys = new LinkedHashSet<>();
    SLOT.matcher(text).results().forEach(slot -> keys.add(Headings.key(slot.group(1))));
    return keys;
  }

  /** Its slots as they are written, where that has a capital. */
  List<String> capitalisedSlots() {
    return SLOT.matcher(text())
        .results()
        .map(slot -> slot.group(1).strip())
        .filter(slot -> !slot.equals(slot.toLowerCase(Locale.ROOT)))
        .toList();
  }

  /** In one pass, so that braces in a member's text are never taken for a slot. */
  static String fill(String text, UnaryOperator<String> valueOfKey) {
    return SLOT.matcher(text)
        .replaceAll(
            slot -> {
              String value = valueOfKey.apply(Headings.key(slot.group(1)));
              return Matcher.quoteReplacement(
                  value.isEmpty() && slot.group(2) != null ? slot.group(2) : value);
            });
  }
}
