package org.quorate.protocol;

import java.util.List;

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

  static Wording read(Reader in) {
    String language = in.text();
    String title = in.text();
    int count = in.u16();
    return new Wording(
        language,
        title,
        in.list(count, Reader::text),
        in.list(count, _ -> in.list(in.u8(), Reader::text)));
  }

  void write(Writer out) {
    out.text(language).text(title).u16(questions.size());
    questions.forEach(out::text);
    for (List<String> own : options) {
      out.u8(own.size());
      own.forEach(out::text);
    }
  }
}
