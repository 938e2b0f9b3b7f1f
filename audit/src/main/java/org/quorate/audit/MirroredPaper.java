package org.quorate.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.paper.PaperCounts;

/** A mirror's paper files. As with the log, it stores only right ones, and never goes back. */
final class MirroredPaper {
  private record Kept(byte[] file, PaperCounts counts) {}

  private MirroredPaper() {}

  /**
   * Takes the source's counts if they were signed after the copy's. Returns a warning if the copy
   * keeps others.
   *
   * @param report the audit of the copy, which has the online result
   * @throws IOException if the source's are wrong, as they may also be during an upload
   */
  static Optional<String> update(AuditReport report, RecordSource source, Path folder)
      throws IOException {
    Manifest manifest = Objects.requireNonNull(report.manifest());
    PaperFiles theirs = new PaperFiles(manifest, source);
    List<PaperFiles> ours =
        Stream.of(folder, folder.resolve(PaperFiles.SPARE))
            .map(place -> new PaperFiles(manifest, RecordSource.folder(place)))
            .toList();
    Kept kept = latestOf(ours, report);
    boolean whole = kept == null || mend(kept, ours, theirs, folder);
    Optional<String> damage =
        whole
            ? Optional.empty()
            : Optional.of(
                "the copy's file `envelopes` is damaged, and the source lacks the right one");
    byte[] offered = theirs.counts().orElse(null);
    if (offered == null || (kept != null && Arrays.equals(offered, kept.file))) {
      return damage;
    }
    byte[] envelopes = theirs.envelopes();
    try {
      var _ = PaperAudit.with(report, offered, envelopes);
    } catch (IllegalArgumentException e) {
      theirs.requireNotCut();
      throw new IOException(
          "the source's paper counts are wrong, and were not copied: " + e.getMessage(), e);
    }
    PaperCounts right = PaperCounts.decode(manifest, offered);
    if (kept == null || right.signedAt().isAfter(kept.counts.signedAt())) {
      PaperFiles.write(folder, offered, envelopes);
      return Optional.empty();
    }
    return damage.isPresent()
        ? damage
        : Optional.of(
            "the copy keeps its paper counts, signed at %s. The source has others, signed at %s"
                .formatted(kept.counts.signedAt(), right.signedAt()));
  }

  private static @Nullable Kept latestOf(List<PaperFiles> ours, AuditReport report)
      throws IOException {
    Kept latest = null;
    for (PaperFiles place : ours) {
      PaperCounts own =
          place
              .signed()
              .filter(counts -> counts.close().equals(PaperAudit.closeOf(report)))
              .orElse(null);
      if (own != null && (latest == null || own.signedAt().isAfter(latest.counts.signedAt()))) {
        latest = new Kept(place.counts().orElseThrow(), own);
      }
    }
    return latest;
  }

  /** Writes both of the copy's pairs of files again, unless they are whole. False if it cannot. */
  private static boolean mend(Kept kept, List<PaperFiles> ours, PaperFiles theirs, Path folder)
      throws IOException {
    Optional<byte[]> envelopes = Optional.empty();
    boolean whole = true;
    for (PaperFiles place : ours) {
      Optional<byte[]> own = place.envelopesOf(kept.counts);
      whole &= own.isPresent() && Arrays.equals(kept.file, place.counts().orElse(null));
      envelopes = envelopes.or(() -> own);
    }
    if (envelopes.isEmpty()) {
      envelopes = theirs.envelopesOf(kept.counts);
    }
    if (!whole && envelopes.isPresent()) {
      PaperFiles.write(folder, kept.file, envelopes.get());
    }
    return envelopes.isPresent();
  }
}
