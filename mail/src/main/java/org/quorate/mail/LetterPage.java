package org.quorate.mail;

import static java.util.stream.Collectors.joining;

import com.samskivert.mustache.Template;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quorate.voter.site.HtmlFile;

/** The HTML of one member's letter. */
final class LetterPage {
  private static final Template HEAD = HtmlFile.template(LetterPage.class, "letters");
  private static final Template LETTER = HtmlFile.template(LetterPage.class, "letter");

  record Paragraph(List<Piece> pieces) {}

  record Piece(String text, boolean isCode) {}

  private LetterPage() {}

  /** What a file of letters begins with. */
  static String head(Messages messages) {
    return HEAD.execute(Map.of("style", messages.about(messages.usual().language()).printStyle()));
  }

  static String of(MessageText words, String name, List<String> lines, String link) {
    String address = Stream.concat(Stream.of(name), lines.stream()).collect(joining("\n"));
    if (ReadingOrder.hasRightToLeft(address)) {
      address = ReadingOrder.kept(address);
    }
    // The square follows her code, so that a long description cannot push it onto another sheet.
    String body = words.body();
    String code = link.substring(link.indexOf('#') + 1);
    int end = body.indexOf("\n\n", body.lastIndexOf(code));
    int cut = end < 0 ? body.length() : end;
    return LETTER.execute(
        Map.of(
            "language", words.language().toLanguageTag(),
            "address", MessageText.printable(address),
            "subject", words.subject(),
            "above", paragraphs(body.substring(0, cut), code),
            "square", QrCode.drawing(link),
            "below", paragraphs(body.substring(cut), code)));
  }

  /** Among right-to-left words a code stays on one line, since its halves would lie far apart. */
  private static List<Paragraph> paragraphs(String text, String code) {
    String marked = ReadingOrder.MARK + code;
    Pattern atCode = Pattern.compile(marked, Pattern.LITERAL);
    List<Paragraph> all = new ArrayList<>();
    for (String paragraph : text.split("\n\n", -1)) {
      if (!paragraph.isBlank()) {
        all.add(
            new Paragraph(
                Stream.of(atCode.splitWithDelimiters(paragraph.stripTrailing(), 0))
                    .map(piece -> new Piece(piece, piece.equals(marked)))
                    .toList()));
      }
    }
    return all;
  }
}
