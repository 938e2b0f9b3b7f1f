package org.quorate.audit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.Proceedings;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.Scheme;
import org.quorate.protocol.tally.GroupCount;
import org.quorate.tlog.SignedHead;

/**
 * What an audit found. A report with a problem has no result.
 *
 * @param manifest null if the audit failed before it had one
 * @param head the head that was audited; null if the audit failed before it had one
 * @param sealing null if there is a problem
 * @param sections empty if there is a problem, or the definition lists none
 * @param byBand the number of online ballots in each band that has any
 * @param paper null if there is a problem, or members cannot vote on paper
 */
public record AuditReport(
    @Nullable Problem problem,
    @Nullable Manifest manifest,
    @Nullable SignedHead head,
    Outcome outcome,
    @Nullable Sealing sealing,
    List<SectionTurnout> sections,
    Map<Integer, Long> byBand,
    @Nullable PaperAudit paper) {
  AuditReport with(PaperAudit checked, List<SectionTurnout> turnout) {
    return new AuditReport(problem, manifest, head, outcome, sealing, turnout, byBand, checked);
  }

  /** Null until {@link PaperAudit} has added right paper counts. */
  public @Nullable PaperResult paperResult() {
    return paper == null ? null : paper.result();
  }

  public Optional<String> paperFault() {
    return Optional.ofNullable(paper).map(PaperAudit::fault);
  }

  /** Whether the record is right. It may still be open, or waiting for openings. */
  public boolean ok() {
    return problem == null;
  }

  public String electionId() {
    return manifest == null ? "" : manifest.idHex();
  }

  public long size() {
    return head == null ? 0 : head.size();
  }

  /** The audited root in hex. */
  public String root() {
    return head == null ? "" : head.root().hex();
  }

  public long ballots() {
    return outcome.ballots();
  }

  public @Nullable List<Long> yes() {
    return outcome.yes();
  }

  /** Each question's votes and what they decide; none until there is a result. */
  public List<QuestionCount> questions() {
    if (paper != null) {
      PaperResult all = paper.result();
      return all == null ? List.of() : all.totals();
    }
    return manifest == null ? List.of() : outcome.questions(manifest.definition());
  }

  /** Present once an election with sections or weights has a result. */
  public Optional<Breakdown> breakdown() {
    List<GroupCount> groups = outcome.groups();
    return manifest == null || groups == null
        ? Optional.empty()
        : Optional.of(
            Breakdown.of(
                manifest.definition(),
                sections,
                groups,
                Optional.ofNullable(paperResult()).map(PaperResult::groups).orElse(List.of())));
  }

  public FewBallots fewBallots() {
    return manifest == null
        ? FewBallots.NONE
        : FewBallots.of(manifest.definition(), byBand, breakdown().orElse(null), paperResult());
  }

  public List<Integer> excludedAuthorities() {
    return outcome.excluded().stream().map(Outcome.Exclusion::authority).toList();
  }

  /** One line of JSON. */
  public String json() {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("ok", ok());
    fields.put("ballots", ballots());
    fields.put("yes", yes());
    fields.put("excluded_authorities", excludedAuthorities());
    if (problem != null) {
      fields.put("error", problem);
    } else {
      fields.put(
          "questions",
          questions().isEmpty() ? null : questions().stream().map(AuditReport::fields).toList());
      if (paper != null) {
        fields.put("paper", paperResult());
        paperFault().ifPresent(fault -> fields.put("paper_error", fault));
      }
      if (outcome.groups() != null) {
        fields.put("groups", outcome.groups());
      }
      if (!sections.isEmpty()) {
        fields.put("sections", sections);
      }
      fields.put("sealing", sealing);
      fields.put("state", outcome.state());
      fields.put("used_authorities", outcome.used());
      fields.put("waiting_for", outcome.waitingFor());
      fields.put("proceedings", outcome.proceedings());
      fields.put("election", electionId());
      fields.put("size", size());
      fields.put("root", root());
    }
    return Json.MAPPER.writeValueAsString(fields);
  }

  /** The report for a terminal. */
  public String text() {
    if (problem != null || manifest == null) {
      return "The record is NOT valid: " + problem;
    }
    List<String> lines = new ArrayList<>();
    lines.add("The record is valid.");
    lines.add("Election  " + SafeText.blanked(manifest.definition().title()));
    lines.add("Id        " + electionId());
    lines.add(line("Log       %,d entries, root %s", size(), root()));
    Proceedings proceedings = Objects.requireNonNull(outcome.proceedings());
    int members = proceedings.amendments().members(manifest.definition().members());
    lines.add(
        line("Ballots   %,d of %,d members", ballots(), members)
            + (paper == null ? "" : ", online"));
    lines.addAll(proceedings.sentences(manifest.definition()));
    for (Outcome.Exclusion excluded : outcome.excluded()) {
      lines.add(
          line(
              "Excluded  authority %d signed a wrong opening, at entries %s",
              excluded.authority(), excluded.positions()));
    }
    if (sealing != null && ballots() > 0 && manifest.parameters().scheme() == Scheme.ESCROW) {
      lines.add("");
      lines.addAll(sealing.lines(manifest.definition()));
      lines.add("");
    }
    if (outcome.state() == Outcome.State.OPEN) {
      lines.add("No result: the log has no close entry yet.");
    } else if (yes() == null) {
      lines.add("No result yet: waiting for authorities " + outcome.waitingFor() + ".");
    } else {
      lines.add("Opened by authorities " + outcome.used());
      lines.add("");
      lines.addAll(figures(manifest.definition()));
    }
    return String.join("\n", lines);
  }

  private List<String> figures(Definition definition) {
    List<String> lines = new ArrayList<>();
    if (!questions().isEmpty()) {
      PaperResult posted = paperResult();
      lines.addAll(
          BreakdownText.quorum(
              ballots() + (posted == null ? 0 : posted.ballots()), definition.ballotsForQuorum()));
      lines.addAll(
          BreakdownText.lines(
              definition.questions(), questions(), breakdown().orElse(null), posted, fewBallots()));
      return lines;
    }
    List<QuestionCount> online = outcome.questions(definition);
    if (definition.sections().isWeighted()) {
      lines.add("Ballots count by their weight.");
    }
    lines.add(
        "Nothing is decided until the paper counts are added. These are the online ballots alone:");
    lines.addAll(
        CountTable.ofGroup(
            definition.questions(),
            online,
            IntStream.range(0, online.size())
                .mapToObj(q -> Breakdown.Figures.of(q + 1, online.get(q)))
                .toList()));
    return lines;
  }

  private static Map<String, Object> fields(QuestionCount count) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("votes", count.votes());
    fields.put("abstain", count.abstain());
    if (count.spoilt() > 0) {
      fields.put("spoilt", count.spoilt());
    }
    if (!count.table().isEmpty()) {
      fields.put("table", count.table());
    }
    fields.put("decisions", count.decisions().stream().map(Object::toString).toList());
    return fields;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static String line(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
