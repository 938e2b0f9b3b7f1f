package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SmallFile;
import org.quorate.protocol.Manifest;
import org.quorate.voter.site.Site;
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
      "  quorate site --election election --texts de.json --out site/de"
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

  @Option(names = "--texts", paramLabel = "FILE", description = "A translation of texts.json.")
  @Nullable Path texts;

  @Override
  public Integer call() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(election);
    Site.direct(
            manifest,
            texts == null
                ? Site.englishTexts()
                : SmallFile.readText(texts, Site.MAX_TEXTS_BYTES).getBytes(UTF_8))
        .writeTo(out);
    spec.commandLine()
        .getOut()
        .printf("Wrote the pages to %s, for the election id %s%n", out, manifest.idHex())
        .flush();
    return 0;
  }
}
