package org.quorate.results.paper;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.quorate.audit.AuditReport;
import org.quorate.audit.PaperAudit;
import org.quorate.audit.PaperFiles;
import org.quorate.audit.PaperResult;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.paper.PaperCounts;
import org.quorate.protocol.paper.PaperGroups;
import org.quorate.protocol.paper.PaperVotes;
import org.quorate.protocol.paper.StandInVotes;
import org.quorate.tlog.Sha256;

/** The two files that add the paper ballots to a record, and the result that they give. */
public final class SignedPaper {
  private final EnvelopeSort sort;
  private final Instant signedAt;
  private final byte[] envelopes;
  private final byte[] counts;
  private final AuditReport report;

  /** Signs a filled sheet of counts, and checks the files as any reader will. */
  public SignedPaper(EnvelopeSort sort, Path sheet, Instant now) throws IOException {
    this.sort = sort;
    signedAt = sort.note.timeOfNext(now);
    envelopes = sort.accepted.encode();
    counts =
        new PaperCounts(
                signedAt,
                PaperAudit.closeOf(sort.report),
                Sha256.of(envelopes),
                sort.accepted.byBand(sort.manifest.parameters()),
                groups(sort, sheet),
                sort.appointments)
            .sign(sort.manifest, sort.key);
    report = PaperAudit.with(sort.report, counts, envelopes);
  }

  private static List<PaperCounts.Counted> groups(EnvelopeSort sort, Path sheet)
      throws IOException {
    Definition definition = sort.manifest.definition();
    List<QuestionRule> rules = definition.rules();
    List<PaperGroups.Pile> piles = sort.groups.piles();
    Map<List<Integer>, List<CountSheet.Line>> byGroupAndQuestion =
        CountSheet.read(sheet, rules, sort.groups).stream()
            .collect(
                Collectors.groupingBy(
                    line -> List.of(piles.get(line.pile()).group(), line.question())));
    List<PaperCounts.Counted> groups = new ArrayList<>();
    for (List<Integer> sections : sort.groups.groups()) {
      List<PaperVotes> questions = new ArrayList<>();
      for (int q = 0; q < rules.size(); q++) {
        PaperVotes sum = PaperVotes.none(rules.get(q));
        for (CountSheet.Line line :
            byGroupAndQuestion.getOrDefault(List.of(groups.size(), q), List.of())) {
          int weight = piles.get(line.pile()).weight();
          sum = sum.plus((long) weight * line.papers(), line.answer());
        }
        // Merging has put all paper ballots on a withheld question into one group.
        long cast = sort.groups.cast(groups.size(), q);
        questions.add(sort.groups.isWithheld(q) && cast > 0 ? standIn(sort, q, cast, sum) : sum);
      }
      groups.add(new PaperCounts.Counted(sections, questions));
    }
    return groups;
  }

  /** Nothing of the real votes goes further than their decisions. */
  private static PaperVotes standIn(EnvelopeSort sort, int q, long cast, PaperVotes real) {
    Definition definition = sort.manifest.definition();
    QuestionRule rule = definition.rules().get(q);
    PaperVotes online = PaperResult.votesIn(definition, sort.report.outcome()).get(q);
    boolean quorate = PaperResult.isQuorate(definition, sort.report.outcome(), sort.groups);
    return StandInVotes.of(
            rule, quorate, online, cast, online.plus(1, real).decide(rule, quorate).decisions())
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "question %d has too few papers to publish, and no figures were found to stand in for them. Nothing was signed. Please report this as a bug."
                        .formatted(q + 1)));
  }

  public AuditReport report() {
    return report;
  }

  public void writeTo(Path record) throws IOException {
    sort.note.claim(sort.opened, signedAt);
    PaperFiles.write(record, counts, envelopes);
  }
}
