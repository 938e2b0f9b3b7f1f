package org.quorate.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.client.reading.BadRecordException;
import org.quorate.client.reading.CertifiedLog;
import org.quorate.client.reading.Entries;
import org.quorate.client.reading.ForkException;
import org.quorate.client.reading.HeadTracker;
import org.quorate.client.reading.Outcome;
import org.quorate.client.reading.PublicRecord;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.group.Group;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;

/**
 * Checks a public record from scratch and recomputes its result. It trusts no cache and no node. It
 * streams the log on all cores, with a bit of memory for each member and a few bundles for each
 * core.
 */
public final class Audit {
  private final PublicRecord record;
  private Optional<String> id = Optional.empty();
  private Progress progress = Progress.NONE;
  private Consumer<Entries> listener = _ -> {};

  public Audit(PublicRecord record) {
    this.record = record;
  }

  /** Requires this election id. Without it, any self-consistent election passes. */
  public Audit election(String idHex) {
    this.id = Optional.of(idHex);
    return this;
  }

  /** It is shown the entries that have passed, in order. */
  public Audit showing(Consumer<Entries> to) {
    listener = to;
    return this;
  }

  public Audit progress(Progress progress) {
    this.progress = progress;
    return this;
  }

  /**
   * Runs the audit. A wrong record, or an incomplete folder, gives a report with its first problem.
   *
   * @throws IOException if the record cannot be reached, which says nothing about it
   */
  public AuditReport run() throws IOException {
    Group.warmUpInBackground();
    Manifest manifest = null;
    SignedHead head = null;
    try {
      manifest = ElectionFiles.manifest(record, id);
      CertifiedLog log = certifiedLog(manifest);
      head = log.head();
      return withFiles(manifest, log);
    } catch (BadRecordException e) {
      if (!e.isConfirmed()) {
        throw new IOException(
            "cannot read the record, since some sources are wrong and the rest do not answer: "
                + e.getMessage(),
            e);
      }
      return failure(new Problem(e.entry(), e.problem()), manifest, head);
    } catch (NoSuchFileException e) {
      if (record.localFolder().isEmpty()) {
        throw new IOException(
            "cannot read the record, since its host says that " + e.getFile() + " is missing", e);
      }
      return failure(new Problem(null, e.getFile() + " is missing"), manifest, head);
    }
  }

  /** A host's wrong answer counts only if it still serves the election. */
  private AuditReport failure(
      Problem problem, @Nullable Manifest manifest, @Nullable SignedHead head) throws IOException {
    if (manifest != null && record.localFolder().isEmpty() && record.sources().size() == 1) {
      var _ = ElectionFiles.manifest(record, Optional.empty());
    }
    return new AuditReport(problem, manifest, head, Outcome.open(0), null, List.of(), null);
  }

  private CertifiedLog certifiedLog(Manifest manifest) throws IOException {
    HeadTracker tracker = new HeadTracker(record, manifest, _ -> {});
    CertifiedLog log = tracker.compareAll();
    if (tracker.fork().isPresent()) {
      throw new BadRecordException(
          new ForkException(tracker.fork().get()).getMessage()
              + "; `quorate monitor` writes the evidence");
    }
    if (log.size() == 0) {
      throw new BadRecordException(0, "the log is empty, so it lacks the manifest");
    }
    return log;
  }

  /** The roll and any tables are read at random, so a remote record's are copied to disk first. */
  private AuditReport withFiles(Manifest manifest, CertifiedLog log) throws IOException {
    Optional<Path> local = record.localFolder();
    if (local.isPresent()) {
      return walk(checkFiles(local.get(), manifest), log);
    }
    Path copy = Files.createTempDirectory("quorate-audit");
    try {
      ElectionFiles.download(record, manifest, copy, progress);
      return walk(checkFiles(copy, manifest), log);
    } finally {
      try (Stream<Path> files = Files.walk(copy)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  private ElectionFolder checkFiles(Path folder, Manifest manifest) throws IOException {
    try {
      ElectionFolder files = ElectionFolder.openAndCheck(folder, progress);
      if (!files.manifest().idHex().equals(manifest.idHex())) {
        throw new BadRecordException("the manifest changed during the audit");
      }
      files.checkRollKeys(progress);
      return files;
    } catch (IllegalArgumentException e) {
      throw new BadRecordException(String.valueOf(e.getMessage()));
    }
  }

  private AuditReport walk(ElectionFolder files, CertifiedLog log) throws IOException {
    Manifest manifest = files.manifest();
    BallotVerifier verifier = BallotScheme.of(manifest).verifier(files);
    LogWalk walk = new LogWalk(files, log);
    try (Progress.Task task = progress.start("Verifying the log's entries", log.size())) {
      log.read(
          0,
          log.size(),
          Runtime.getRuntime().availableProcessors(),
          entries -> {
            checkLeafTile(log, entries);
            return CheckedBundle.check(entries, verifier, manifest);
          },
          bundle -> {
            walk.accept(bundle);
            listener.accept(bundle.entries());
            task.advance(bundle.entries().entries().size());
          });
    }
    return walk.report(() -> MirroredResult.claimedIn(record, manifest));
  }

  /** Reading the bundles checks every tile above level 0. Others build proofs from level 0 too. */
  private static void checkLeafTile(CertifiedLog log, Entries entries) {
    try {
      log.hashTile(0, entries.start() / Tile.WIDTH);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
