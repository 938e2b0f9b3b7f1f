package org.quorate.cli;

import java.util.concurrent.Callable;
import org.quorate.audit.Audit;
import org.quorate.audit.AuditReport;
import org.quorate.audit.MirroredResult;
import org.quorate.audit.PaperAudit;
import org.quorate.election.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "audit",
    description = "Check a public record from scratch, and recompute its result.",
    footer = {
      "",
      "Exits 0 only if the record is valid. A valid record may have no result yet.",
      "Exits 3 if it is valid, and the file `result` or `paper` beside it is wrong.",
      "",
      "Examples:",
      "  quorate audit record/ --id ID",
      "  quorate audit https://vote.example.org/record/ --json",
      "  quorate audit election/ --replicas"
    })
final class AuditCommand implements Callable<Integer> {
  private static final int WRONG_RESULT = 3;

  @Mixin private RecordOptions source;

  @Option(names = "--json", description = "Print the report as one line of JSON.")
  private boolean json;

  @Override
  public Integer call() throws Exception {
    source.requireLog("audit");
    return source.use(
        (record, id) -> {
          Audit audit = new Audit(record).progress(Progress.to(System.err));
          id.ifPresent(audit::election);
          AuditReport report =
              source.readsReplicas() ? audit.run() : PaperAudit.addTo(audit.run(), record);
          System.out.println(json ? report.json() : report.text());
          if (json && !report.ok()) {
            System.err.println("quorate: " + report.problem());
          }
          if (!json && report.ok() && id.isEmpty()) {
            System.out.println("\nCompare the id with the published one, or give --id ID.");
          }
          if (report.ok() && !source.readsReplicas() && MirroredResult.isWrongIn(record, report)) {
            System.err.println(
                "quorate: the file `result` DIFFERS from this count, and the members' pages may"
                    + " show it. `quorate mirror` writes it anew.");
            return WRONG_RESULT;
          }
          if (report.paperFault().isPresent()) {
            System.err.println("quorate: the paper counts are WRONG: " + report.paperFault().get());
            return WRONG_RESULT;
          }
          return report.ok() ? 0 : 1;
        });
  }
}
