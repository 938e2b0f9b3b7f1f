package org.quorate.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.quorate.client.site.Site;
import org.quorate.client.site.Translation;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.Wording;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "site",
    description = {
      "Write the voting, receipt and status pages as static files.",
      "They pin the election id. Host them over HTTPS; browsers then talk straight to the nodes,"
          + " which need publicly trusted certificates."
    },
    footer = {
      "%nExamples:",
      "  quorate site --election election --out site",
      "  cp site/texts.json de.json    # translate it, then:",
      "  quorate site --election election --texts de.json --out site-2"
    })
final class SiteCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--election",
      required = true,
      paramLabel = "DIR",
      description = "The election folder, with its signed manifest.")
  Path election;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new folder.")
  Path out;

  @Option(
      names = "--texts",
      paramLabel = "FILE",
      description = "A translation of texts.json. Repeat it for each language.")
  List<Path> texts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(election);
    PrintWriter err = spec.commandLine().getErr();
    List<Translation> translations = new ArrayList<>();
    for (Path file : texts) {
      Translation translation = Translation.read(file);
      translations.add(translation);
      if (!translation.missing().isEmpty()) {
        err.printf(
            "%s lacks these texts, which stay in English: %s%n",
            file, String.join(", ", translation.missing()));
      }
    }
    for (Wording wording : manifest.definition().wordings()) {
      String language = wording.language();
      if (!language.matches("|en(-.*)?")
          && Wording.find(translations, Translation::language, language).isEmpty()) {
        err.printf(
            "The page's own buttons and messages have no translation into %s. Give one with --texts.%n",
            language);
      }
    }
    err.flush();
    Site.direct(manifest, translations).writeTo(out);
    spec.commandLine()
        .getOut()
        .printf("Wrote the pages to %s, for the election id %s%n", out, manifest.idHex())
        .flush();
    return 0;
  }
}
