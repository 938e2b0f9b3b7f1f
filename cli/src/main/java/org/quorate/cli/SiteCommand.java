package org.quorate.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.quorate.base.PendingFile;
import org.quorate.client.addresses.AddressBook;
import org.quorate.client.addresses.Directory;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
      "  quorate site --election election --election-file election.toml --out site",
      "  cp site/texts.json it.json    # translate it, then:",
      "  quorate site --election election --texts it.json --out site-2"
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

  @Mixin SiteOptions options;

  @Override
  public Integer call() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(election);
    PrintWriter err = spec.commandLine().getErr();
    options.site(manifest, err::println).writeTo(out);
    AddressBook book =
        Directory.read(
            manifest, new AddressBook(manifest.definition()), election.resolve(Directory.FILE));
    if (book.hasNotices()) {
      PendingFile.create(out.resolve(Directory.FILE), book.encode());
    }
    err.flush();
    spec.commandLine()
        .getOut()
        .printf("Wrote the pages to %s, for the election id %s%n", out, manifest.idHex())
        .flush();
    return 0;
  }
}
