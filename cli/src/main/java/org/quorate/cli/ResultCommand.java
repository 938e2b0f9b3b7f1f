package org.quorate.cli;

import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.ElectionFiles;
import org.quorate.election.Progress;
import org.quorate.registrar.issue.Links;
import org.quorate.results.ElectionResult;
import org.quorate.results.ResultFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "result",
    description =
        "Audit a public record, and write its result as JSON, CSV and a printable report.",
    footer = {
      "%nWrites result.json, result.csv and result.html, and only for a valid, final result.",
      "Each further language of the election gets a page of its own, such as result.fr.html.",
      "%nExamples:",
      "  quorate result record --id ID --out result",
      "  quorate result election --replicas --out result"
    })
final class ResultCommand implements Callable<Integer> {
  @Mixin private RecordOptions source;

  @Mixin private ExplanationOptions explanations;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "The folder to write to.")
  private Path out;

  @Option(
      names = "--site",
      paramLabel = "URL",
      description =
          "The voting page's address. The report then links its record/ and its check of receipts.")
  private @Nullable URI site;

  @Override
  public Integer call() throws Exception {
    if (site != null) {
      Links.requireSafe(site);
    }
    source.requireLog("result");
    return source.use(
        (record, id) -> {
          String style =
              explanations.isGiven()
                  ? explanations
                      .read(ElectionFiles.manifest(record, id).definition())
                      .getFirst()
                      .printStyle()
                  : "";
          ElectionResult result = ElectionResult.audit(record, id, Progress.to(System.err));
          System.out.println(ResultFiles.text(result));
          ResultFiles.write(result, style, site, out)
              .forEach(file -> System.out.println("Wrote " + file));
          return 0;
        });
  }
}
