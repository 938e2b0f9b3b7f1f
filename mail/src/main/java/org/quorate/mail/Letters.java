package org.quorate.mail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.quorate.base.PendingFile;
import org.quorate.base.SecretDraft;
import org.quorate.election.Progress;
import org.quorate.mail.MailMerge.Use;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.PostalColumns;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.EnvelopeCode;

/** Writes letters to print: HTML files with a page for each member, and her link as a QR code. */
public final class Letters {
  /** A ream of paper, and about as much as a browser's print preview takes in good time. */
  static final int LETTERS_IN_A_FILE = 500;

  private final MailMerge merge;
  private final Path folder;

  /** Where they are until all are written, so that the folder never holds too few. */
  private final Path draft;

  private final PostalColumns postal;
  private final List<Member> waiting = new ArrayList<>();
  private final LeftOut leftOut = new LeftOut();
  private final SomeIds unaddressed = new SomeIds();
  private final SomeIds partlyAddressed = new SomeIds();
  private final PaperSheets sheets;
  private int written;

  private Letters(MailMerge merge, Path folder, PostalColumns postal) {
    this.merge = merge;
    this.folder = folder;
    this.draft = Path.of(folder + ".partial");
    this.postal = postal;
    sheets = new PaperSheets(merge.messages);
  }

  /**
   * Writes them into a new folder, and returns a report in words.
   *
   * @param everyone whether members whom mail can reach get one too
   * @param addressLines the headings of the postal address, or none to find them
   */
  public static String write(
      MailMerge merge, boolean everyone, List<String> addressLines, Path folder, Progress progress)
      throws IOException {
    return write(merge, everyone, addressLines, folder, progress, _ -> {});
  }

  /** The same, and {@code onLetter} takes each letter's code, in the files' order. */
  public static String write(
      MailMerge merge,
      boolean everyone,
      List<String> addressLines,
      Path folder,
      Progress progress,
      Consumer<SentCodes.Code> onLetter)
      throws IOException {
    if (Files.exists(folder)) {
      throw new FileAlreadyExistsException(folder.toString());
    }
    Letters letters =
        new Letters(merge, folder, PostalColumns.of(merge.list.headings(), addressLines));
    letters.deleteDraft();
    try {
      merge.forEach(
          "Writing the letters",
          progress,
          member -> {
            // A row with an e-mail address counts too, since she may have lost that one.
            Use use = merge.use(member);
            if (use == Use.MISADDRESSED) {
              throw new IllegalArgumentException(
                  member.about(
                      "has an address that has since been corrected. Run `quorate roll correct --codes %s`, and then this again."
                          .formatted(merge.list.file())));
            }
            if (isDue(member, everyone) && !letters.leftOut.add(member, use)) {
              letters.add(member);
              onLetter.accept(merge.sentCode(member));
            }
          });
      letters.flush();
      if (letters.written > 0) {
        PendingFile.rename(letters.draft, folder);
      }
    } finally {
      letters.deleteDraft();
    }
    return letters.report();
  }

  /** The name of the file that has the letter after this many. */
  public static String fileOf(int letter) {
    return String.format(Locale.ROOT, "letters-%04d.html", letter / LETTERS_IN_A_FILE + 1);
  }

  private static boolean isDue(Member member, boolean everyone) {
    return everyone || MailServer.fault(member.email()).isPresent();
  }

  private void deleteDraft() throws IOException {
    if (Files.isDirectory(draft)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(draft, "letters-*.html*")) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      PendingFile.delete(draft);
    }
  }

  private String report() {
    List<String> lines = new ArrayList<>();
    if (written == 0) {
      lines.add("No member needs a letter.");
    } else {
      lines.add(
          "Letters in %s: %d. Print them from a browser, and then delete them: they hold codes."
              .formatted(folder, written));
      if (merge.definition().paperVoting().isPresent()) {
        lines.add(
            "Each has a ballot paper. Print on one side only, so that no name or code is on its back.");
      }
      lines.add(postal.describe());
      unaddressed.line("Letters with no postal address").ifPresent(lines::add);
      partlyAddressed.line("Letters that seem to have no street or no town").ifPresent(lines::add);
    }
    lines.addAll(leftOut.lines());
    return String.join("\n", lines);
  }

  private void add(Member member) throws IOException {
    if (postal.of(member).isEmpty()) {
      unaddressed.add(member);
    } else if (!postal.isWhole(member)) {
      partlyAddressed.add(member);
    }
    waiting.add(member);
    if (waiting.size() == LETTERS_IN_A_FILE) {
      flush();
    }
  }

  private void flush() throws IOException {
    if (!waiting.isEmpty()) {
      String html =
          LetterPage.head(merge.messages)
              + waiting.parallelStream().map(this::page).collect(joining());
      SecretDraft.create(draft.resolve(fileOf(written)), html.getBytes(UTF_8));
      written += waiting.size();
      waiting.clear();
    }
  }

  private String page(Member member) {
    String name = MailMerge.name(member);
    return LetterPage.of(
            merge.words(member),
            name.isEmpty() ? member.id() : name,
            postal.of(member),
            merge.cell(member, "link"))
        + paperSheets(member);
  }

  private String paperSheets(Member member) {
    if (merge.definition().paperVoting().isEmpty()) {
      return "";
    }
    Parameters parameters = merge.manifest.parameters();
    Credential hers = Credential.parse(merge.manifest, merge.cell(member, "code"));
    return sheets.of(
        merge.words(member).language(),
        parameters.band(hers.member()),
        EnvelopeCode.of(merge.manifest, hers, EnvelopeCode.Rule.LASTING));
  }
}
