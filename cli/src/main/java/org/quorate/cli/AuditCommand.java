package org.quorate.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.Audit;
import org.quorate.audit.AuditPart;
import org.quorate.audit.AuditReport;
import org.quorate.audit.MirroredResult;
import org.quorate.audit.PaperAudit;
import org.quorate.base.PendingFile;
import org.quorate.election.Progress;
import picocli.CommandLine.ArgGroup;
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
      "  quorate audit election/ --replicas",
      "  quorate audit record/ --id ID --part 3/8 --out part-3",
      "  quorate audit record/ --id ID --merge part-*"
    })
final class AuditCommand implements Callable<Integer> {
  private static final int WRONG_RESULT = 3;

  @Mixin private RecordOptions source;

  @Option(names = "--json", description = "Print the report as one line of JSON.")
  private boolean json;

  @ArgGroup private @Nullable InParts inParts;

  static final class InParts {
    @ArgGroup(exclusive = false)
    @Nullable OneOfMany one;

    @Option(
        names = "--merge",
        arity = "1..*",
        paramLabel = "FILE",
        description = "Finish the audit from all its parts. Use only files that you made yourself.")
    List<Path> files = new ArrayList<>();
  }

  static final class OneOfMany {
    @Option(
        names = "--part",
        required = true,
        paramLabel = "K/N",
        description = "Verify only the Kth of N even ranges of the log.")
    String which;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "FILE",
        description = "The new file for that part.")
    Path out;

    @Option(
        names = "--size",
        paramLabel = "ENTRIES",
        description = "Cut only so many entries into parts, if the log may still grow.")
    @Nullable Long size;

    AuditPart.Which which() {
      if (!which.matches("\\d{1,9}/\\d{1,9}")) {
        throw new IllegalArgumentException("--part takes two numbers, such as 3/8");
      }
      String[] numbers = which.split("/", -1);
      return new AuditPart.Which(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
    }
  }

  private int writePart(Audit audit, OneOfMany one) throws IOException {
    if (Files.exists(one.out)) {
      throw new IllegalArgumentException(one.out + " exists already. Name a new file.");
    }
    OptionalLong size = one.size == null ? OptionalLong.empty() : OptionalLong.of(one.size);
    try (PendingFile file = PendingFile.open(one.out)) {
      Audit.PartOutcome outcome = audit.part(one.which(), size, source.folderWithRoll());
      AuditPart part = outcome.part();
      if (part == null) {
        print(requireNonNull(outcome.invalid()));
        return 1;
      }
      file.write(0, part.encode());
      file.commitNew();
      System.err.println(part.text());
      return 0;
    }
  }

  private void print(AuditReport report) {
    System.out.println(json ? report.json() : report.text());
    if (json && !report.ok()) {
      System.err.println("quorate: " + report.problem());
    }
  }

  @Override
  public Integer call() throws Exception {
    source.requireLog("audit");
    return source.use(
        (record, id) -> {
          Audit audit = new Audit(record).progress(Progress.to(System.err));
          id.ifPresent(audit::election);
          if (inParts != null && inParts.one != null) {
            return writePart(audit, inParts.one);
          }
          AuditReport ofLog = audit.merge(inParts == null ? List.of() : inParts.files);
          AuditReport report = PaperAudit.addTo(ofLog, record);
          print(report);
          if (inParts != null) {
            System.err.println(
                "This report takes the parts' word for their ballots and tiles. Trust it only if you made them all yourself.");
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
