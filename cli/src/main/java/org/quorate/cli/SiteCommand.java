package org.quorate.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.lights.LightFeed;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.LightParts;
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
      "  quorate site --election election --texts it.json --out site-2",
      "  quorate site --election election --out site --lights"
    })
final class SiteCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--election",
      required = true,
      paramLabel = "DIR",
      description = "The election folder, with its signed manifest.")
  Path election;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new folder. With --lights, any that the site serves.")
  Path out;

  // With lights, a crowd waits at home and in order. Off, since it needs a process that keeps
  // running beside the site. Run it when a crowd is expected. See journal/lights.md.
  @Option(
      names = "--lights",
      description =
          "Write no pages. Keep the servers' signed reports of their load up to date in that"
              + " folder, until stopped.")
  boolean lights;

  @Mixin SiteOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Manifest manifest = ElectionFolder.readManifest(election);
    if (lights) {
      return gatherLights(manifest);
    }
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

  private int gatherLights(Manifest manifest) throws IOException, InterruptedException {
    Require.that(
        !Files.exists(out.resolve("manifest"))
            || ElectionFolder.readManifest(out).idHex().equals(manifest.idHex()),
        out + " holds another election's pages; give this election's folder, or a new one");
    // So that a folder which cannot be written is an error now, and not a warning later.
    PendingFile.open(out.resolve(LightParts.name(0))).close();
    LightFeed feed = LightFeed.into(out, manifest, election);
    Runtime.getRuntime().addShutdownHook(new Thread(feed::close));
    spec.commandLine()
        .getOut()
        .printf("Keeping the lights in %s up to date. Press Ctrl-C to stop.%n", out)
        .flush();
    feed.awaitFailure();
    return 1;
  }
}
