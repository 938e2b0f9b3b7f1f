package org.quorate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.quorate.base.Json;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.HiddenOrMissing;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.tlog.Policy;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;

/**
 * A mirror's file {@code result}, which holds what a counter serves at that path. With it the
 * members' pages show the result after the nodes are gone. It is no part of the record, so a wrong
 * one does not make that invalid. A mirror removes it before the head moves, so whenever it is
 * there it must be the count under the current head.
 */
public final class MirroredResult {
  public static final String NAME = "result";

  private MirroredResult() {}

  /**
   * Audits the copy if it has enough openings, and leaves the file only if a result stands. The
   * positions are written before it. Returns the audit's report, if there was one.
   */
  static Optional<AuditReport> write(
      Manifest manifest, CertifiedLog log, Path folder, Progress progress) throws IOException {
    AuditReport report = null;
    long firstOpening = log.size() - manifest.definition().threshold();
    if (firstOpening > 0 && isOpening(log, firstOpening, folder)) {
      try (PublicRecord copy = PublicRecord.folder(folder)) {
        MirroredPositions positions = new MirroredPositions(manifest);
        report =
            new Audit(copy)
                .election(manifest.idHex())
                .progress(progress)
                .showing(positions::add)
                .run();
        if (report.ok() && report.outcome().state() == Outcome.State.FINAL) {
          positions.writeTo(folder);
          PendingFile.replace(folder.resolve(NAME), bytesOf(report));
          return Optional.of(report);
        }
      }
    }
    remove(folder);
    MirroredPositions.remove(folder);
    return Optional.ofNullable(report);
  }

  static void remove(Path folder) throws IOException {
    if (Files.isRegularFile(folder.resolve(NAME))) {
      PendingFile.delete(folder.resolve(NAME));
    }
  }

  /**
   * Whether a record that has just passed an audit has this file, with anything but that count.
   *
   * @throws IOException if that cannot be told
   */
  public static boolean isWrongIn(PublicRecord record, AuditReport report) throws IOException {
    if (record.localFolder().filter(dir -> Files.isDirectory(dir.resolve(NAME))).isPresent()) {
      return false;
    }
    byte[] file;
    try {
      file = read(record, Objects.requireNonNull(report.manifest()));
    } catch (NoSuchFileException | HiddenOrMissing none) {
      return false;
    }
    if (!says(file, report) && record.sources().getFirst().mayHaveCut()) {
      throw new IOException(
          "the file `result` is not this count, but the host states no length, so it may have"
              + " been cut on its way");
    }
    return isWrong(file, report, record);
  }

  /** The counts in a record's file, if it has one that can be read. They may be wrong. */
  static List<List<Long>> claimedIn(PublicRecord record, Manifest manifest) {
    try {
      return Json.read(read(record, manifest), Outcome.class).claimedCounts();
    } catch (IOException | IllegalArgumentException noHint) {
      return List.of();
    }
  }

  private static byte[] read(PublicRecord record, Manifest manifest) throws IOException {
    try (InputStream in = record.sources().getFirst().open(NAME, 0)) {
      return in.readNBytes(Outcome.maxBytes(manifest.parameters()) + 1);
    }
  }

  /** As {@link #isWrongIn}, for bytes that were read after the audit. */
  static boolean isWrong(byte[] file, AuditReport report, PublicRecord record) throws IOException {
    if (says(file, report)) {
      return false;
    }
    if (!isCurrent(report, record)) {
      throw new IOException("the record has grown since the audit began");
    }
    return true;
  }

  /** It reads the file as the page does: as UTF-8, with numbers by value and a key's last use. */
  private static boolean says(byte[] file, AuditReport report) {
    if (file.length > Outcome.maxBytes(Objects.requireNonNull(report.manifest()).parameters())) {
      return false;
    }
    try {
      return Json.MAPPER
          .reader()
          .without(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .readTree(new String(file, UTF_8).replaceFirst("^\uFEFF", ""))
          .equals(MirroredResult::byValue, Json.read(bytesOf(report), JsonNode.class));
    } catch (JacksonException notJson) {
      return false;
    }
  }

  private static int byValue(JsonNode a, JsonNode b) {
    boolean same =
        (a.isNumber() && b.isNumber())
            ? a.numberValue().doubleValue() == b.numberValue().doubleValue()
            : a.equals(b);
    return same ? 0 : 1;
  }

  static byte[] bytesOf(AuditReport report) {
    return Json.MAPPER.writeValueAsBytes(report.outcome());
  }

  /** Whether the record still has the head of this report, which passed it. */
  static boolean isCurrent(AuditReport report, PublicRecord record) throws IOException {
    Policy policy = Objects.requireNonNull(report.manifest()).policy();
    SignedHead now =
        record.ask(source -> policy.verify(source.read("checkpoint", SignedHead.MAX_BYTES)));
    return now.root().hex().equals(report.root());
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
