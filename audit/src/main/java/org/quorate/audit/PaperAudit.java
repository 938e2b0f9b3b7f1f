package org.quorate.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.client.reading.Outcome;
import org.quorate.client.reading.PublicRecord;
import org.quorate.client.reading.WebPage;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.paper.Envelopes;
import org.quorate.protocol.paper.PaperCounts;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Sha256;
import org.quorate.tlog.TreeHead;

/**
 * What can be checked of an election's paper ballots: that the paper officer signed their counts,
 * that nobody counts twice, and that so many ballots could give those counts.
 *
 * @param inForce the roll indexes that could vote at the end of the log
 * @param voted those with a ballot in the log
 * @param result null until right counts have been read
 * @param fault what is wrong with the counts that were read, if anything
 */
public record PaperAudit(
    BitSet inForce, BitSet voted, @Nullable PaperResult result, @Nullable String fault) {
  /** The signed counts, beside the record. */
  public static final String COUNTS = "paper";

  public static final String ENVELOPES = "envelopes";

  /** The report with the paper counts that lie beside the record, if it waits for any. */
  public static AuditReport addTo(AuditReport report, PublicRecord record) throws IOException {
    PaperAudit before = report.paper();
    if (before == null || report.yes() == null) {
      return report;
    }
    Optional<Both> files = readBoth(Objects.requireNonNull(report.manifest()).parameters(), record);
    try {
      return files.map(both -> with(report, both.counts, both.envelopes)).orElse(report);
    } catch (IllegalArgumentException e) {
      return report.with(
          new PaperAudit(before.inForce, before.voted, null, e.getMessage()), report.sections());
    }
  }

  /** Takes a record's paper counts, if it has any, into a copy of it. Only an audit checks them. */
  public static void copy(Manifest manifest, PublicRecord record, Path folder) throws IOException {
    if (manifest.definition().paperVoting().isPresent()) {
      Optional<Both> files = readBoth(manifest.parameters(), record);
      if (files.isPresent()) {
        write(folder, files.get().counts, files.get().envelopes);
      }
    }
  }

  /** The counts go last, since readers take them for the sign that both files are there. */
  public static void write(Path record, byte[] counts, byte[] envelopes) throws IOException {
    PendingFile.replace(record.resolve(ENVELOPES), envelopes);
    PendingFile.replace(record.resolve(COUNTS), counts);
  }

  private record Both(byte[] counts, byte[] envelopes) {}

  private static Optional<Both> readBoth(Parameters parameters, PublicRecord record)
      throws IOException {
    Optional<byte[]> counts = read(record, COUNTS, PaperCounts.maxBytes(parameters));
    if (counts.isEmpty()) {
      return Optional.empty();
    }
    byte[] envelopes =
        read(record, ENVELOPES, Envelopes.maxBytes(parameters))
            .orElseThrow(
                () ->
                    new IOException(
                        "the record has the file `paper`, and not the file `envelopes` that goes with it. Copy both."));
    return Optional.of(new Both(counts.get(), envelopes));
  }

  /** The report with these two files. Throws IllegalArgumentException if they are wrong. */
  public static AuditReport with(AuditReport report, byte[] signed, byte[] listed) {
    Manifest manifest = Objects.requireNonNull(report.manifest());
    PaperAudit log = Objects.requireNonNull(report.paper());
    PaperCounts counts = PaperCounts.decode(manifest, signed);
    VotingPeriod.require(counts.close().equals(closeOf(report)), "they are for another log");
    VotingPeriod.require(
        Arrays.equals(counts.envelopes(), Sha256.of(listed)),
        "they are for another list of envelopes");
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
    Parameters parameters = manifest.parameters();
    VotingPeriod.require(
        envelopes.byBand(parameters).equals(counts.ballots()),
        "their numbers of ballots are not those of the envelopes");
    List<SectionTurnout> sections = SectionTurnout.all(parameters, log.inForce, all);
    PaperResult result = PaperResult.of(manifest.definition(), report.outcome(), counts, sections);
    return report.with(
        new PaperAudit(log.inForce, log.voted, result, null),
        report.sections().isEmpty() ? List.of() : sections);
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
    return inForce.get(member) ? Optional.empty() : Optional.of("her code was replaced or revoked");
  }

  private static Optional<byte[]> read(PublicRecord record, String name, int maxBytes)
      throws IOException {
    try (InputStream in = record.sources().getFirst().open(name, 0)) {
      return Optional.of(in.readNBytes(maxBytes + 1)).filter(bytes -> !WebPage.is(bytes));
    } catch (NoSuchFileException | AccessDeniedException none) {
      return Optional.empty();
    }
  }
}
