package org.quorate.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.quorate.base.Json;
import org.quorate.base.PendingFile;
import org.quorate.client.reading.CertifiedLog;
import org.quorate.client.reading.Outcome;
import org.quorate.client.reading.PublicRecord;
import org.quorate.client.reading.RecordSource;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.tlog.Tile;

/**
 * A mirror's file {@code result}, which holds what a counter serves at that path. With it the
 * members' pages show the result after the nodes are gone. No audit reads it.
 */
final class MirroredResult {
  private static final String NAME = "result";

  private MirroredResult() {}

  /** Audits the copy once it has enough openings, and writes the file if a result stands. */
  static void writeIfDue(Manifest manifest, CertifiedLog log, Path folder, Progress progress)
      throws IOException {
    long firstOpening = log.size() - manifest.definition().threshold();
    if (Files.exists(folder.resolve(NAME)) || firstOpening <= 0) {
      return;
    }
    try (PublicRecord copy = PublicRecord.folder(folder)) {
      if (!isOpening(log, firstOpening, folder)) {
        return;
      }
      AuditReport report = new Audit(copy).election(manifest.idHex()).progress(progress).run();
      if (report.ok() && report.outcome().state() == Outcome.State.FINAL) {
        PendingFile.replace(folder.resolve(NAME), Json.MAPPER.writeValueAsBytes(report.outcome()));
      }
    }
  }

  private static boolean isOpening(CertifiedLog log, long position, Path folder)
      throws IOException {
    byte[] entry =
        log.bundleIn(RecordSource.folder(folder), position / Tile.WIDTH)
            .entries()
            .get((int) (position % Tile.WIDTH));
    try {
      return Entry.kind(entry) == Entry.Kind.OPENING;
    } catch (IllegalArgumentException notAnEntry) {
      return false;
    }
  }
}
