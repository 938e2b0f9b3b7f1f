package org.quorate.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Wording;
import org.quorate.registrar.MemberRow;

/** The desk's words in one language. All but the English are model-translated. */
record DeskWords(Locale language, Map<String, String> all) {
  /** English is first. */
  static final List<DeskWords> LANGUAGES =
      Stream.of("en", "fr", "de", "es", "cy").map(DeskWords::load).toList();

  private static DeskWords load(String tag) {
    Properties words = new Properties();
    try {
      for (String part : List.of("desk", "votes", "control")) {
        words.load(new StringReader(resource(part + "." + tag + ".properties")));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new DeskWords(
        Locale.of(tag),
        words.stringPropertyNames().stream()
            .collect(Collectors.toMap(key -> key, words::getProperty)));
  }

  static String resource(String name) {
    try (InputStream in = requireNonNull(DeskWords.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** In the first of these languages that has words, or else in English. */
  static DeskWords in(Stream<String> wanted) {
    return wanted
        .flatMap(name -> Wording.find(LANGUAGES, DeskWords::language, name).stream())
        .findFirst()
        .orElse(LANGUAGES.getFirst());
  }

  static DeskWords of(MemberRow member, Definition definition) {
    return in(
        Stream.concat(
            Stream.of(member.language()), definition.wordings().stream().map(Wording::language)));
  }

  String get(String key) {
    return requireNonNull(all.get(key), key);
  }

  String get(Enum<?> key) {
    return get(key.name().toLowerCase(Locale.ROOT));
  }

  String title(Definition definition) {
    List<Wording> wordings = definition.wordings();
    return Wording.find(wordings, language.toLanguageTag()).orElse(wordings.getFirst()).title();
  }

  String count(long number) {
    return String.format(language, "%,d", number);
  }
}
