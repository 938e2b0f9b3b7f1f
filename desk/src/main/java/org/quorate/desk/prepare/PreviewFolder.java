package org.quorate.desk.prepare;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.mail.MailPreview;
import org.quorate.mail.Messages;
import org.quorate.mail.Messages.Kind;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Definition;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.setup.electionfile.PagePreview;
import org.quorate.voter.site.Explanations;
import org.quorate.voter.site.Translation;

/**
 * Shows an election file as members will see it: the page, the mails and the letters.
 *
 * @param members the list whose first member the mails are to
 * @param address the columns of her postal address, or none for the usual ones
 * @param language for members whose row names none, or empty
 */
public record PreviewFolder(
    Path file,
    URI site,
    @Nullable MemberList members,
    List<String> address,
    Map<Kind, List<Path>> templates,
    String language,
    List<Translation> translations) {
  /** Marks a folder as one that may be written again. */
  private static final String MARK = ".quorate-preview";

  public void writeTo(Path out) throws IOException {
    writeTo(out, ElectionFile.sketch(file));
  }

  /** The same, with the deadline that the authorities have moved the close to. */
  void writeTo(Path out, Instant deadline) throws IOException {
    writeTo(out, ElectionFile.sketch(file).withClose(deadline));
  }

  private void writeTo(Path out, Definition definition) throws IOException {
    Map<String, String> files = mails(definition);
    if (Files.exists(out) && !Files.exists(out.resolve(MARK))) {
      try (Stream<Path> others = Files.list(out)) {
        if (others.findAny().isPresent()) {
          throw new FileAlreadyExistsException(out.toString());
        }
      }
    }
    PendingFile.replace(out.resolve(MARK), new byte[0]);
    PagePreview.write(file, definition, translations, out.resolve("page.html"));
    for (var each : files.entrySet()) {
      // She may have changed a template where it lies.
      Path target = out.resolve(each.getKey());
      if (each.getKey().endsWith(".html") || !Files.exists(target)) {
        PendingFile.replace(target, each.getValue().getBytes(UTF_8));
      }
    }
  }

  private Map<String, String> mails(Definition definition) throws IOException {
    List<Explanations> about = ElectionFile.explanations(file, definition);
    MailPreview mail = new MailPreview(definition, site);
    if (members != null) {
      mail.use(members, address);
    }
    List<Messages> all = new ArrayList<>();
    for (Kind kind : List.of(Kind.CODE, Kind.REMINDER, Kind.LETTER)) {
      all.add(
          new Messages(definition, about, kind, templates.getOrDefault(kind, List.of()), language));
    }
    return mail.files(all);
  }
}
