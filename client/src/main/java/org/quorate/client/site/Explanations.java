package org.quorate.client.site;

import java.util.Collections;
import java.util.List;
import org.quorate.protocol.definition.Wording;

/**
 * What the organiser says about the ballot, in one language. Nobody signs these words. A text that
 * she has not given is empty.
 *
 * @param language that of one of the definition's wordings
 * @param options for each question, one for each of its options
 */
public record Explanations(
    String language,
    Explanation election,
    String contact,
    List<Explanation> questions,
    List<List<Explanation>> options) {

  /** Plain text, and the web address of more. */
  public record Explanation(String description, String link) {
    public static final Explanation NONE = new Explanation("", "");
  }

  public static Explanations none(Wording wording) {
    return new Explanations(
        wording.language(),
        Explanation.NONE,
        "",
        nothingFor(wording.questions()),
        wording.options().stream().map(Explanations::nothingFor).toList());
  }

  private static List<Explanation> nothingFor(List<String> texts) {
    return Collections.nCopies(texts.size(), Explanation.NONE);
  }
}
