package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.quorate.audit.EvidenceFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "evidence",
    description = "Work with evidence that the board showed different histories.",
    footer = {
      "%nExample:",
      "  quorate evidence check evidence/fork-812-812-5d1c0a9e7b3f4c21.evidence"
    },
    subcommands = EvidenceCommand.Check.class)
final class EvidenceCommand {
  @Command(
      name = "check",
      description =
          "Verify an evidence file offline, and name the replicas that signed both heads.",
      footer = {
        "",
        "Exits 0 only if the file proves a conflict.",
        "",
        "Example:",
        "  quorate evidence check evidence/fork-812-812-5d1c0a9e7b3f4c21.evidence"
      })
  static final class Check implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A file from a monitor, mirror or authority.")
    private Path file;

    @Mixin private ExpectedId id;

    @Option(names = "--json", description = "Print the verdict as one line of JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
      EvidenceFile checked = EvidenceFile.check(file);
      String wanted = id.get().orElse(checked.manifest().idHex());
      if (!wanted.equalsIgnoreCase(checked.manifest().idHex())) {
        throw new IllegalArgumentException(
            file + " is about election " + checked.manifest().idHex() + ", not " + wanted);
      }
      System.out.println(json ? checked.json() : checked.text());
      return 0;
    }
  }
}
