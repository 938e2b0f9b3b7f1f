package org.quorate.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.paper.Envelopes;
import org.quorate.protocol.paper.PaperCounts;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.protocol.roll.PublicFiles;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * What can be checked of an election's paper ballots: that the paper officer signed their counts,
 * that each envelope is its member's, that nobody counts twice, and that so many ballots could give
 * those counts.
 *
 * @param inForce the roll indexes that could vote at the end of the log
 * @param voted those with a ballot in the log
 * @param replacedBy for each index whose code was replaced, that of the new code, unless her
 *     letters were cancelled
 * @param result null until right counts have been read
 * @param fault what is wrong with the counts that were read, if anything
 */
public record PaperAudit(
    PublicFiles roll,
    BitSet inForce,
    BitSet voted,
    Map<Integer, Integer> replacedBy,
    @Nullable PaperResult result,
    @Nullable String fault) {
  /**
   * The report with the paper counts that lie beside the record, if it waits for any. Replicas have
   * none.
   */
  public static AuditReport addTo(AuditReport report, PublicRecord record) throws IOException {
    PaperAudit before = report.paper();
    if (before == null || report.yes() == null || record.sources().getFirst().servesEntries()) {
      return report;
    }
    PaperFiles files =
        new PaperFiles(Objects.requireNonNull(report.manifest()), record.sources().getFirst());
    Optional<byte[]> counts = files.counts();
    try {
      return counts.isEmpty() ? report : with(report, counts.get(), files.envelopes());
    } catch (IllegalArgumentException e) {
      files.requireNotCut();
      return report.with(
          new PaperAudit(
              before.roll, before.inForce, before.voted, before.replacedBy, null, e.getMessage()),
          report.sections());
    }
  }

  /** The report with these two files. Throws IllegalArgumentException if they are wrong. */
  public static AuditReport with(AuditReport report, byte[] signed, byte[] listed) {
    Manifest manifest = Objects.requireNonNull(report.manifest());
    PaperAudit log = Objects.requireNonNull(report.paper());
    PaperCounts counts = PaperCounts.decode(manifest, signed);
    VotingPeriod.require(counts.close().equals(closeOf(report)), "they are for another log");
    VotingPeriod.require(counts.areFor(listed), "they are for another list of envelopes");
    Envelopes envelopes = Envelopes.decode(listed);
    BitSet all = (BitSet) log.voted.clone();
    for (int member : envelopes.members()) {
      log.whySetAside(member)
          .ifPresent(
              why -> {
                throw new IllegalArgumentException(
                    "envelope " + member + " was counted, but " + why);
              });
      all.set(member);
    }
    log.requireSigned(manifest, envelopes);
    Parameters parameters = manifest.parameters();
    VotingPeriod.require(
        envelopes.byBand(parameters).equals(counts.ballots()),
        "their numbers of ballots are not those of the envelopes");
    List<SectionTurnout> sections = SectionTurnout.all(parameters, log.inForce, all);
    PaperResult result = PaperResult.of(manifest.definition(), report.outcome(), counts, sections);
    return report.with(
        new PaperAudit(log.roll, log.inForce, log.voted, log.replacedBy, result, null),
        report.sections().isEmpty() ? List.of() : sections);
  }

  private void requireSigned(Manifest manifest, Envelopes envelopes) {
    int due = EnvelopeCode.areSigned(manifest.definition()) ? envelopes.members().size() : 0;
    VotingPeriod.require(
        envelopes.letters().size() == due,
        "the envelopes lack their members' signatures, or have some that are not due");
    IntStream.range(0, due)
        .parallel()
        .filter(i -> !isHers(manifest, envelopes.members().get(i), envelopes.letters().get(i)))
        .findFirst()
        .ifPresent(
            i -> {
              throw new IllegalArgumentException(
                  "envelope "
                      + envelopes.members().get(i)
                      + " was counted, but is not signed by a letter of hers that stands");
            });
  }

  private boolean isHers(Manifest manifest, int member, Envelopes.Letter letter) {
    return codesFrom(letter.index()).getLast() == member
        && EnvelopeCode.isSignedBy(manifest, roll, letter.index(), letter.signature());
  }

  /** This index, and then each to which its envelope passed. The log activates no index twice. */
  public List<Integer> codesFrom(int index) {
    List<Integer> codes = new ArrayList<>();
    for (Integer next = index; next != null; next = replacedBy.get(next)) {
      codes.add(next);
    }
    return codes;
  }

  public static TreeHead closeOf(AuditReport report) {
    Outcome outcome = report.outcome();
    return new TreeHead(
        Objects.requireNonNull(outcome.closeSize()),
        Hash.of(HexFormat.of().parseHex(Objects.requireNonNull(outcome.closeRoot()))));
  }

  /** Empty if this index's paper ballot counts. */
  public Optional<String> whySetAside(int member) {
    if (voted.get(member)) {
      return Optional.of("she voted online");
    }
    return inForce.get(member)
        ? Optional.empty()
        : Optional.of("her code was revoked, or this letter was cancelled");
  }
}
