package org.quorate.protocol.definition;

import java.text.Collator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * What members read, in one language.
 *
 * @param language a BCP 47 tag such as {@code fr} or {@code pt-BR}; empty if the definition names
 *     none
 * @param options for each question, its options, if it has any
 */
public record Wording(
    String language, String title, List<String> questions, List<List<String>> options) {
  public Wording {
    questions = List.copyOf(questions);
    options = options.stream().map(List::copyOf).toList();
  }

  /** The wording that a tag or a language's name asks for, failing that in any region. */
  public static Optional<Wording> find(List<Wording> wordings, String wanted) {
    return find(wordings, wording -> Locale.forLanguageTag(wording.language), wanted);
  }

  /** The same among any things that have a language: cy, cy_GB, Welsh and Cymraeg all find cy. */
  public static <T> Optional<T> find(List<T> all, Function<T, Locale> languageOf, String wanted) {
    String text = wanted.strip().replace('_', '-');
    Collator loose = Collator.getInstance(Locale.ROOT);
    loose.setStrength(Collator.PRIMARY);
    Predicate<Locale> named =
        l ->
            Stream.of(l.toLanguageTag(), l.getDisplayName(Locale.ENGLISH), l.getDisplayName(l))
                .anyMatch(name -> loose.equals(name, text));
    Predicate<Locale> close =
        l ->
            text.split("-", 2)[0].equalsIgnoreCase(l.getLanguage())
                || named.test(Locale.of(l.getLanguage()));
    return Stream.of(named, close)
        .flatMap(
            test ->
                all.stream().filter(each -> !text.isEmpty() && test.test(languageOf.apply(each))))
        .findFirst();
  }

  static Wording read(ByteReader in) {
    String language = in.text();
    String title = in.text();
    int count = in.u16();
    return new Wording(
        language,
        title,
        in.list(count, ByteReader::text),
        in.list(count, _ -> in.list(in.u8(), ByteReader::text)));
  }

  void write(ByteWriter out) {
    out.text(language).text(title).u16(questions.size());
    questions.forEach(out::text);
    for (List<String> own : options) {
      out.u8(own.size());
      own.forEach(out::text);
    }
  }
}
