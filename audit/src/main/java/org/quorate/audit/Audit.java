package org.quorate.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.BadRecordException;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.CountRoom;
import org.quorate.boardclient.reading.Entries;
import org.quorate.boardclient.reading.ForkException;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.group.Group;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/**
 * Checks a public record from scratch and recomputes its result. It trusts no cache and no node. It
 * streams the log on all cores, with a bit of memory for each member and a few bundles for each
 * core. Other processes can verify the ballots for it, each an {@link AuditPart}.
 */
public final class Audit {
  private final PublicRecord record;
  private Optional<String> id = Optional.empty();
  private Progress progress = Progress.NONE;
  private Consumer<Entries> listener = _ -> {};
  private CountRoom room = CountRoom.AUDIT;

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

  /** It begins only if the heap will also do for this job, which follows it. */
  public Audit withRoomFor(CountRoom job) {
    room = job;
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
    return merge(List.of());
  }

  /**
   * As {@link #run}, but it takes the word of these {@link AuditPart} files for their ballots, and
   * shows only the entries that follow them.
   */
  public AuditReport merge(List<Path> parts) throws IOException {
    return judge(
        (manifest, log) -> {
          if (!parts.isEmpty()) {
            AuditPart.requireRoom(manifest);
          }
          room.require(manifest.definition());
          List<CheckedRange> checked = AuditPart.rangesOf(parts, manifest, log);
          return withFiles(manifest, record.localFolder(), files -> walk(files, log, checked));
        },
        report -> report);
  }

  /** What came of one part: either its file's content, or the report of an invalid record. */
  public record PartOutcome(@Nullable AuditPart part, @Nullable AuditReport invalid) {}

  /**
   * Verifies the ballots and tiles of one part.
   *
   * @param size how many of the log's entries are cut into parts; by default, all
   * @param election a folder with the roll, which spares a remote record's download
   */
  public PartOutcome part(AuditPart.Which which, OptionalLong size, Optional<Path> election)
      throws IOException {
    return judge(
        (manifest, log) -> {
          AuditPart.requireRoom(manifest);
          long cut = size.orElse(log.size());
          Require.that(
              cut >= 1 && cut <= log.size(),
              "the size must be from 1 to the record's, which is " + log.size());
          TreeHead head = new TreeHead(cut, log.root(cut));
          return withFiles(
              manifest,
              election.or(record::localFolder),
              files -> {
                CheckedRange.Joiner range = new CheckedRange.Joiner(manifest, which.from(cut));
                verify(files, log, which.from(cut), which.to(cut), range::add);
                return new PartOutcome(new AuditPart(manifest, head, which, range.finish()), null);
              });
        },
        report -> new PartOutcome(null, report));
  }

  private interface OnLog<T> {
    T run(Manifest manifest, CertifiedLog log) throws IOException;
  }

  private interface OnFiles<T> {
    T run(ElectionFolder files) throws IOException;
  }

  private <T> T judge(OnLog<T> work, Function<AuditReport, T> ifInvalid) throws IOException {
    Group.warmUpInBackground();
    Manifest manifest = null;
    SignedHead head = null;
    try {
      manifest = ElectionFiles.manifest(record, id);
      CertifiedLog log = certifiedLog(manifest);
      head = log.head();
      return work.run(manifest, log);
    } catch (BadRecordException e) {
      if (!e.isConfirmed()) {
        throw new IOException(
            "cannot read the record, since some sources are wrong and the rest do not answer: "
                + e.getMessage(),
            e);
      }
      return ifInvalid.apply(failure(new Problem(e.entry(), e.problem()), manifest, head));
    } catch (NoSuchFileException e) {
      if (record.localFolder().isEmpty()) {
        throw new IOException(
            "cannot read the record, since its host says that " + e.getFile() + " is missing", e);
      }
      return ifInvalid.apply(
          failure(new Problem(null, e.getFile() + " is missing"), manifest, head));
    }
  }

  /** A host's wrong answer counts only if it still serves the election. */
  private AuditReport failure(
      Problem problem, @Nullable Manifest manifest, @Nullable SignedHead head) throws IOException {
    if (manifest != null && record.localFolder().isEmpty() && record.sources().size() == 1) {
      var _ = ElectionFiles.manifest(record, Optional.empty());
    }
    return new AuditReport(
        problem, manifest, head, Outcome.open(0), null, List.of(), Map.of(), null);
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
  private <T> T withFiles(Manifest manifest, Optional<Path> local, OnFiles<T> work)
      throws IOException {
    if (local.isPresent()) {
      return work.run(checkFiles(local.get(), manifest));
    }
    Path copy = Files.createTempDirectory("quorate-audit");
    try {
      ElectionFiles.download(record, manifest, copy, progress);
      return work.run(checkFiles(copy, manifest));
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
      return files;
    } catch (IllegalArgumentException e) {
      throw new BadRecordException(String.valueOf(e.getMessage()));
    }
  }

  private AuditReport walk(ElectionFolder files, CertifiedLog log, List<CheckedRange> checked)
      throws IOException {
    try {
      files.checkRollKeys(progress);
    } catch (IllegalArgumentException e) {
      throw new BadRecordException(String.valueOf(e.getMessage()));
    }
    LogWalk walk = new LogWalk(files, log);
    try {
      checked.forEach(walk::accept);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    verify(files, log, walk.size(), log.size(), walk::accept);
    return walk.report(() -> MirroredResult.claimedIn(record, files.manifest()));
  }

  private void verify(
      ElectionFolder files, CertifiedLog log, long from, long to, Consumer<CheckedRange> inOrder)
      throws IOException {
    BallotVerifier verifier = BallotScheme.of(files.manifest()).verifier(files);
    try (Progress.Task task = progress.start("Verifying the log's entries", to - from)) {
      log.read(
          from,
          to,
          Runtime.getRuntime().availableProcessors(),
          entries -> {
            checkLeafTile(log, entries);
            return Map.entry(entries, CheckedRange.check(entries, verifier, files.manifest()));
          },
          bundle -> {
            inOrder.accept(bundle.getValue());
            listener.accept(bundle.getKey());
            task.advance(bundle.getKey().entries().size());
          });
    }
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
