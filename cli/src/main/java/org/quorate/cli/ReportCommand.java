package org.quorate.cli;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.quorate.audit.ElectionFiles;
import org.quorate.election.Progress;
import org.quorate.election.SmallFile;
import org.quorate.protocol.definition.Manifest;
import org.quorate.results.ElectionResult;
import org.quorate.results.scrutiny.ScrutinyFile;
import org.quorate.results.scrutiny.ScrutinyPage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "report",
    description = "Check a scrutineer's report: its signature, and its figures against the record.",
    footer = {
      "%nIt audits the whole record, and prints the signed figures. It exits with 1 if the",
      "report was changed, or the record does not bear it out.",
      "%nExample:",
      "  quorate report record --id ID --check report.html"
    })
final class ReportCommand implements Callable<Integer> {
  @Mixin private RecordOptions source;

  @Option(
      names = "--check",
      required = true,
      paramLabel = "FILE",
      description = "The report, as the desk made it.")
  private Path file;

  @Override
  public Integer call() throws Exception {
    byte[] bytes = SmallFile.read(file, ScrutinyFile.MAX_BYTES);
    source.requireLog("report");
    return source.use(
        (record, id) -> {
          Manifest manifest = ElectionFiles.manifest(record, id);
          ScrutinyFile signed = ScrutinyFile.verify(manifest, bytes);
          signed.requireFits(
              ElectionResult.audit(record, Optional.of(manifest.idHex()), Progress.to(System.err)));
          System.out.println(new ScrutinyPage(signed.report()).text());
          System.out.printf(
              "%nRegistrar %d of election %s signed this report. The record bears out every figure marked as proven.%n",
              signed.registrar(), manifest.idHex());
          if (!signed.isWordedAsHere()) {
            System.out.println(
                "Its page is of another release, and is worded otherwise. Go by the figures above.");
          }
          return 0;
        });
  }
}
