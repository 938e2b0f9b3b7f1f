package org.quorate.results;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.Audit;
import org.quorate.audit.AuditReport;
import org.quorate.audit.Breakdown;
import org.quorate.audit.FewBallots;
import org.quorate.audit.PaperAudit;
import org.quorate.audit.PaperResult;
import org.quorate.boardclient.reading.CountRoom;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.Proceedings;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.Progress;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.Wording;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.scheme.TallyScheme;

/**
 * A final result, with the names and texts that make it readable.
 *
 * @param language the first of the election's; empty if it names none
 * @param translations the title in each further language, if there are any
 * @param closes the closing time in the definition
 * @param deadline that, or the later one that the authorities signed
 * @param endedAt the deadline, or the time of the officer's order; null for one of version 1
 * @param notes how voting ended, any extension and amendments, and who made the codes, in words
 * @param members how many there were at the close
 * @param quorum the ballots without which nothing is decided; 0 if there is no such rule
 * @param breakdown null unless the election has sections or weights
 * @param paper null unless members could vote on paper. The ballots and questions include it
 * @param fewBallots where the figures can show how a few members voted; null in an earlier
 *     release's file
 * @param closeSize the log's size just after the close entry, at which its root is {@code
 *     closeRoot}
 */
public record ElectionResult(
    int version,
    String election,
    String title,
    String language,
    @Nullable Map<String, String> translations,
    String timeZone,
    Instant opens,
    Instant closes,
    Instant deadline,
    Proceedings.EndedBy endedBy,
    @Nullable Instant endedAt,
    Amendment.Counts amendments,
    int registrars,
    List<String> notes,
    int members,
    long ballots,
    int quorum,
    List<QuestionResult> questions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Breakdown breakdown,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PaperResult paper,
    @Nullable FewBallots fewBallots,
    int threshold,
    List<Authority> authorities,
    long closeSize,
    String closeRoot) {
  private static final int VERSION = 1;

  /**
   * An authority's part in the count.
   *
   * @param opened whether the record holds an opening that it signed, right or wrong
   * @param used whether the result was computed from its opening
   * @param excluded whether it signed a wrong opening
   * @param evidence the log positions of those wrong openings
   */
  public record Authority(
      int number,
      String name,
      boolean opened,
      boolean used,
      boolean excluded,
      List<Long> evidence) {}

  FewBallots few() {
    return Objects.requireNonNullElse(fewBallots, FewBallots.NONE);
  }

  /** Audits the whole record. It throws unless the record is valid and its result is final. */
  public static ElectionResult audit(PublicRecord record, Optional<String> id, Progress progress)
      throws IOException {
    Audit audit = new Audit(record).withRoomFor(CountRoom.RESULT).progress(progress);
    List<byte[]> openings = new ArrayList<>();
    audit.showing(
        bundle ->
            bundle.entries().stream()
                .filter(entry -> Entry.kind(entry) == Entry.Kind.OPENING)
                .forEach(openings::add));
    id.ifPresent(audit::election);
    AuditReport report = PaperAudit.addTo(audit.run(), record);
    if (!report.ok()) {
      throw new IllegalArgumentException("the record fails its audit: " + report.problem());
    }
    report
        .paperFault()
        .ifPresent(
            fault -> {
              throw new IllegalArgumentException("the paper counts are wrong: " + fault);
            });
    Manifest manifest = Objects.requireNonNull(report.manifest());
    return of(
        manifest,
        report.outcome(),
        report.breakdown().orElse(null),
        report.paperResult(),
        report.fewBallots(),
        openings.stream()
            .map(entry -> TallyScheme.of(manifest).opening(entry).authority())
            .toList());
  }

  static ElectionResult of(
      Manifest manifest,
      Outcome outcome,
      @Nullable Breakdown breakdown,
      @Nullable PaperResult paper,
      FewBallots few,
      List<Integer> opened) {
    Definition d = manifest.definition();
    List<Long> yes = outcome.yes();
    if (yes == null) {
      throw new IllegalStateException("the record has no result yet: " + awaited(d, outcome));
    }
    if (paper == null && d.paperVoting().isPresent()) {
      throw new IllegalStateException(
          "the record has no result yet: it lacks the paper counts. The paper officer adds them to a copy from `quorate mirror`, with `quorate paper`, even if no envelope came.");
    }
    List<QuestionCount> counts = paper == null ? outcome.questions(d) : paper.totals();
    List<Wording> wordings = d.wordings();
    Proceedings proceedings = Objects.requireNonNull(outcome.proceedings());
    List<String> notes = new ArrayList<>(proceedings.sentences(d));
    notes.add(
        d.registrars() == 2
            ? "Two registrars each made half of every code."
            : "One registrar made the codes.");
    return new ElectionResult(
        VERSION,
        manifest.idHex(),
        d.title(),
        wordings.getFirst().language(),
        QuestionResult.translations(wordings, Wording::title),
        d.zone().getId(),
        d.opens(),
        d.closes(),
        proceedings.deadline(),
        Objects.requireNonNull(proceedings.endedBy()),
        proceedings.endedAt(),
        proceedings.amendments(),
        Math.max(1, d.registrars()),
        notes,
        proceedings.amendments().members(d.members()),
        outcome.ballots() + (paper == null ? 0 : paper.ballots()),
        d.ballotsForQuorum(),
        IntStream.range(0, counts.size())
            .mapToObj(q -> QuestionResult.of(q, wordings, counts.get(q), d.sections()))
            .toList(),
        breakdown,
        paper,
        few,
        d.threshold(),
        IntStream.rangeClosed(1, d.authorities().size())
            .mapToObj(j -> authority(d, outcome, j, opened.contains(j)))
            .toList(),
        Objects.requireNonNull(outcome.closeSize()),
        Objects.requireNonNull(outcome.closeRoot()));
  }

  private static Authority authority(Definition d, Outcome outcome, int j, boolean opened) {
    List<Long> evidence =
        outcome.excluded().stream()
            .filter(exclusion -> exclusion.authority() == j)
            .flatMap(exclusion -> exclusion.positions().stream())
            .toList();
    return new Authority(
        j,
        d.authority(j).name(),
        opened,
        outcome.used().contains(j),
        !evidence.isEmpty(),
        evidence);
  }

  private static String awaited(Definition d, Outcome outcome) {
    if (outcome.state() == Outcome.State.OPEN) {
      return "it ends before the close. Try again after the close, with an up-to-date record.";
    }
    String names =
        outcome.waitingFor().stream()
            .map(j -> "authority " + j + " (" + SafeText.spelled(d.authority(j).name()) + ")")
            .collect(joining(", "));
    return "it needs %d right openings, and is waiting for %s."
        .formatted(d.threshold(), names.isEmpty() ? "the excluded authorities" : names);
  }
}
