package org.quorate.setup.electionfile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Definition;
import org.quorate.voter.site.Preview;
import org.quorate.voter.site.Translation;

/** Shows an election file as members will see it, before anyone has keys. */
public final class PagePreview {
  private PagePreview() {}

  /** Writes one file, which a browser opens from the disk. */
  public static void write(Path electionFile, List<Translation> translations, Path htmlFile)
      throws IOException {
    write(electionFile, ElectionFile.sketch(electionFile), translations, htmlFile);
  }

  /** The same, with this in place of the file's own {@link ElectionFile#sketch}. */
  public static void write(
      Path electionFile, Definition definition, List<Translation> translations, Path htmlFile)
      throws IOException {
    String html =
        Preview.html(definition, translations, ElectionFile.explanations(electionFile, definition));
    PendingFile.replace(htmlFile, html.getBytes(UTF_8));
  }
}
