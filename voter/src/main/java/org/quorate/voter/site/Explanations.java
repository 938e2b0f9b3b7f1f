package org.quorate.voter.site;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.Wording;

/**
 * What the organiser says about the ballot, in one language. Nobody signs these words. A text that
 * she has not given is empty.
 *
 * @param language that of one of the definition's wordings
 * @param options for each question, one for each of its options, or for its sole candidate
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Explanations(
    String language,
    Explanation election,
    String contact,
    List<Explanation> questions,
    List<List<Explanation>> options,
    @Nullable Palette palette) {

  /** Plain text, the web address of more, and the election's logo or a candidate's photo. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Explanation(String description, String link, @Nullable Picture picture) {
    public static final Explanation NONE = new Explanation("", "", null);
  }

  public static Explanations none(Wording wording) {
    return new Explanations(
        wording.language(),
        Explanation.NONE,
        "",
        nothingFor(wording.questions()),
        wording.options().stream().map(Explanations::nothingFor).toList(),
        null);
  }

  List<Picture> pictures() {
    return Stream.concat(Stream.of(election), options.stream().flatMap(List::stream))
        .flatMap(each -> Stream.ofNullable(each.picture))
        .toList();
  }

  /** CSS for a printed page: the colour as --accent, and the logo in each element of class logo. */
  public String printStyle() {
    Picture logo = election.picture;
    return (palette == null ? "" : ":root { --accent: " + palette.dark() + "; }\n")
        + (logo == null
            ? ""
            : ".logo { content: url("
                + logo.dataAddress()
                + "); float: inline-end; max-width: 50mm; max-height: 22mm; }\n");
  }

  private static List<Explanation> nothingFor(List<String> texts) {
    return Collections.nCopies(texts.size(), Explanation.NONE);
  }
}
