package org.quorate.organiser.mail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.zxing.WriterException;
import com.google.zxing.qrcode.decoder.ErrorCorrectionLevel;
import com.google.zxing.qrcode.encoder.ByteMatrix;
import com.google.zxing.qrcode.encoder.Encoder;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quorate.base.PendingFile;
import org.quorate.election.Progress;
import org.quorate.election.SafeText;
import org.quorate.organiser.Member;

/** Writes letters to print: HTML files with a page for each member, and her link as a QR code. */
public final class Letters {
  /** A ream of paper, and about as much as a browser's print preview takes in good time. */
  static final int LETTERS_IN_A_FILE = 500;

  /** The blank border that a QR code needs, in its own squares. */
  private static final int QUIET_ZONE = 4;

  private static final Pattern POSTAL =
      Pattern.compile(
          "(postal|mailing|home|street)?(address|adresse|street|strasse|straße|rue|direccion)(line)?\\d?"
              + "|city|town|ville|ort|ciudad|county|state|province|(post|postal|zip)(code)?"
              + "|codepostal|codigopostal|plz|country|pays|land|pais");

  private final MailMerge merge;
  private final Path folder;
  private final List<String> postalKeys;
  private final List<Member> waiting = new ArrayList<>();
  private int written;

  private Letters(MailMerge merge, Path folder) {
    this.merge = merge;
    this.folder = folder;
    postalKeys = merge.keys().stream().filter(POSTAL.asMatchPredicate()).toList();
  }

  /**
   * Writes them into a new folder, and returns how many there are.
   *
   * @param everyone whether members with an e-mail address get one too
   */
  public static int write(MailMerge merge, boolean everyone, Path folder, Progress progress)
      throws IOException {
    if (Files.exists(folder)) {
      throw new FileAlreadyExistsException(folder.toString());
    }
    Letters letters = new Letters(merge, folder);
    merge.forEach(
        "Writing the letters",
        progress,
        member -> {
          if (everyone || member.address().isEmpty()) {
            letters.add(member);
          }
        });
    letters.flush();
    return letters.written;
  }

  private void add(Member member) throws IOException {
    waiting.add(member);
    if (waiting.size() == LETTERS_IN_A_FILE) {
      flush();
    }
  }

  private void flush() throws IOException {
    if (!waiting.isEmpty()) {
      String html =
          Template.resource("letters.html")
              + waiting.parallelStream().map(this::page).collect(joining());
      PendingFile.replaceSecret(
          folder.resolve("letters-%04d.html".formatted(written / LETTERS_IN_A_FILE + 1)),
          html.getBytes(UTF_8));
      written += waiting.size();
      waiting.clear();
    }
  }

  private String page(Member member) {
    MailMerge.Words words = merge.words(member);
    String name = MailMerge.name(member);
    String address =
        Stream.concat(
                Stream.of(name.isEmpty() ? member.id() : name),
                postalKeys.stream().map(key -> merge.cell(member, key)))
            .filter(line -> !line.isEmpty())
            .collect(joining("\n"));
    return """
        <section lang="%s">
        <address dir="auto">%s</address>
        <h1 dir="auto">%s</h1>
        <p dir="auto">%s</p>
        %s
        </section>
        """
        .formatted(
            words.language().toLanguageTag(),
            SafeText.html(address),
            SafeText.html(words.subject()),
            SafeText.html(words.body()),
            qrCode(merge.cell(member, "link")));
  }

  /** Each run of dark squares in a row is one stroke. */
  private static String qrCode(String link) {
    ByteMatrix squares;
    try {
      squares = Encoder.encode(link, ErrorCorrectionLevel.M).getMatrix();
    } catch (WriterException e) {
      throw new IllegalArgumentException("a link is too long for a QR code.", e);
    }
    int size = squares.getWidth();
    StringBuilder path = new StringBuilder();
    for (int y = 0; y < size; y++) {
      int start = 0;
      for (int x = 0; x <= size; x++) {
        if (x == size || squares.get(x, y) == 0) {
          if (x > start) {
            path.append('M').append(start).append(' ').append(y).append(".5H").append(x);
          }
          start = x + 1;
        }
      }
    }
    return "<svg aria-hidden=\"true\" viewBox=\"-%1$d -%1$d %2$d %2$d\" shape-rendering=\"crispEdges\"><path stroke=\"#000\" d=\"%3$s\"/></svg>"
        .formatted(QUIET_ZONE, size + 2 * QUIET_ZONE, path);
  }
}
