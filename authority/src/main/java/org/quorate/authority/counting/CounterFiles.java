package org.quorate.authority.counting;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.closing.OwnHold;
import org.quorate.authority.identity.Authority;
import org.quorate.base.ByteWriter;
import org.quorate.base.DataFolder;
import org.quorate.base.DiskWatch;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.LastEntries;
import org.quorate.election.CounterFileNames;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.tlog.Hash;
import org.quorate.tlog.SignedHead;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The counter's files: its checkpoint, its {@link LogMemory}, its operator's confirmation, the
 * opening that it signed, and fork evidence. A crash leaves each usable, and a failed write stops
 * the node.
 */
public final class CounterFiles {
  private static final Logger LOG = LoggerFactory.getLogger(CounterFiles.class);
  private static final byte[] CONFIRMED = "quorate/confirmed/1\n".getBytes(US_ASCII);
  private static final String LAST_ENTRIES = "last-entries";

  /** Far above any file that is read whole; a larger file is not one of ours. */
  private static final long MAX_FILE_BYTES = 1 << 29;

  /** A ledger, the log's root at its size, and a certified head that covers it. */
  record Checkpoint(CountedPrefix ledger, Hash root, SignedHead head) {}

  public interface Write {
    void run() throws IOException;
  }

  private final Authority self;
  private final DataFolder folder;
  private final @Nullable Path besideKeys;
  private final Consumer<Throwable> onFatal;
  private final Optional<RevocationsHead> revocations;
  private final NotYetNotes notYet;
  private final CheckpointFile sums;
  private final DiskWatch disk = new DiskWatch();

  /** {@code besideKeys} is a folder that does not share the data folder's fate. */
  public CounterFiles(
      Authority self, DataFolder folder, @Nullable Path besideKeys, Consumer<Throwable> onFatal) {
    this.self = self;
    this.folder = folder;
    this.besideKeys = besideKeys;
    this.onFatal = onFatal;
    sums = new CheckpointFile(self, checkpointFile());
    notYet = new NotYetNotes(self.definition(), folder.path(), besideKeys);
    revocations =
        Optional.ofNullable(besideKeys).map(keys -> new RevocationsHead(self.manifest(), keys));
  }

  public Path folder() {
    return folder.path();
  }

  public NotYetNotes notYet() {
    return notYet;
  }

  /** Call it before a head is saved. */
  void noteHead(SignedHead head) {
    if (head.size() > 1) {
      orHalt(notYet::logHasBegun);
    }
  }

  DiskWatch disk() {
    return disk;
  }

  Path checkpointFile() {
    return file("sums");
  }

  private Path openingFile() {
    return file("opening");
  }

  Path evidenceFile() {
    return file("fork-evidence");
  }

  private Path file(String kind) {
    return folder.resolve(name(kind));
  }

  private String name(String kind) {
    return CounterFileNames.of(kind, self.manifest());
  }

  LogMemory openMemory() {
    try {
      LogMemory memory =
          new LogMemory(folder.path(), name("head"), name("leaves"), self.manifest().policy());
      for (SignedHead head : revocations.stream().flatMap(kept -> kept.read().stream()).toList()) {
        memory.raise(head);
      }
      return memory;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void saveCheckpoint(Checkpoint checkpoint) {
    orHalt(() -> sums.write(checkpoint));
    revocations.ifPresent(
        kept -> kept.note(checkpoint.ledger().rule().revoked().cardinality(), checkpoint.head()));
  }

  boolean isCheckpointDamaged() {
    return sums.isDamaged();
  }

  /**
   * The checkpoint, if it is whole and this authority's. One in the clear is encrypted at once. The
   * caller checks it against the log.
   */
  Optional<Checkpoint> loadCheckpoint() {
    try {
      CheckpointFile.Found found = sums.read();
      if (found.plain()) {
        saveCheckpoint(found.checkpoint());
      }
      return Optional.of(found.checkpoint());
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("cannot use {}: {}", checkpointFile(), e.getMessage());
      return Optional.empty();
    }
  }

  private static boolean begins(byte[] file, byte[] magic) {
    return file.length >= magic.length
        && Arrays.equals(file, 0, magic.length, magic, 0, magic.length);
  }

  /** Removes the secret sums, and any half-written copy. */
  void deleteCheckpoint() throws IOException {
    String name = checkpointFile().getFileName().toString();
    folder.delete(name);
    folder.delete(name + ".next"); // What a write by release 0.2.0 may have left.
  }

  /**
   * Records the signed opening of the first part, which names its head, before anyone else sees it.
   */
  void saveOpening(byte[] entry) {
    write(openingFile(), entry);
    write(openingCopy(), entry);
    saveBesideKeys("opening", entry);
  }

  /** Nothing waits for this copy, since keys may well be on a read-only disk. */
  private void saveBesideKeys(String kind, byte[] bytes) {
    try {
      for (Path file : besideKeys(kind).toList()) {
        PendingFile.replaceSecret(file, bytes);
      }
    } catch (IOException e) {
      LOG.warn("if its data folder is lost, it will forget its {}: {}", kind, e.toString());
    }
  }

  private Stream<Path> besideKeys(String kind) {
    return Stream.ofNullable(besideKeys).map(keys -> keys.resolve(name(kind)));
  }

  /** Every place that may hold the opening. */
  private Stream<Path> openingFiles() {
    return Stream.concat(Stream.of(openingFile(), openingCopy()), besideKeys("opening"));
  }

  /** The log cannot show an opening that never reached it, so this one fact is kept twice. */
  private Path openingCopy() {
    return Path.of(openingFile() + ".copy");
  }

  /** The signed opening, if any copy is whole. */
  Optional<byte[]> loadOpening() {
    Function<byte[], byte[]> check =
        entry -> {
          TallyScheme.of(self.manifest()).opening(entry);
          return entry;
        };
    Optional<byte[]> opening =
        openingFiles().flatMap(file -> read(file, check).stream()).findFirst();
    for (Path file : List.of(openingFile(), openingCopy())) {
      opening.ifPresent(entry -> folder.guard(file.getFileName().toString(), entry));
    }
    opening.ifPresent(entry -> saveBesideKeys("opening", entry));
    return opening;
  }

  /** A copy of an opening, whole or not. It is written by a rename. */
  Optional<Path> anyOpeningFile() {
    return openingFiles()
        .filter(
            file ->
                file.startsWith(folder.path())
                    ? !Files.notExists(file, NOFOLLOW_LINKS) && !Files.isDirectory(file)
                    : Files.isRegularFile(file))
        .findFirst();
  }

  public OwnHold openHold(Predicate<Instant> isWaived) {
    return new OwnHold(self, folder.path(), besideKeys, isWaived);
  }

  void saveConfirmation(byte[] closeRoot) {
    write(file("confirmed"), new ByteWriter().raw(CONFIRMED).raw(closeRoot).bytes());
  }

  /** The root that the operator confirmed. A damaged one matches no log, so she is asked again. */
  Optional<byte[]> loadConfirmation() {
    return read(
        file("confirmed"),
        bytes -> {
          Require.that(begins(bytes, CONFIRMED), "it is not a confirmation of this version");
          return Arrays.copyOfRange(bytes, CONFIRMED.length, bytes.length);
        });
  }

  /** They go beside the keys too, since the {@link RevocationsHead} there may need them. */
  void saveLastEntries(byte[] encoded) {
    write(file(LAST_ENTRIES), encoded);
    try {
      for (Path file : besideKeys(LAST_ENTRIES).toList()) {
        PendingFile.replace(file, encoded);
      }
    } catch (IOException e) {
      LOG.debug("only the data folder has the last entries: {}", e.toString());
    }
  }

  Optional<LastEntries> loadLastEntries() {
    return Stream.concat(Stream.of(file(LAST_ENTRIES)), besideKeys(LAST_ENTRIES))
        .flatMap(
            file ->
                read(file, bytes -> LastEntries.decode(self.manifest().policy(), bytes)).stream())
        .max(Comparator.comparingLong(kept -> kept.head().size()));
  }

  void saveRechecked(Recheck.Mark mark) {
    write(file("rechecked"), mark.encode());
  }

  Optional<Recheck.Mark> loadRechecked() {
    return read(file("rechecked"), Recheck.Mark::decode);
  }

  void saveEvidence(byte[] evidence) {
    write(evidenceFile(), evidence);
  }

  /** Whatever the evidence file holds. Even a damaged one shows that a fork was seen. */
  Optional<byte[]> loadEvidence() {
    Optional<byte[]> evidence = read(evidenceFile(), bytes -> bytes);
    return Files.notExists(evidenceFile(), NOFOLLOW_LINKS)
        ? evidence
        : evidence.or(() -> Optional.of(new byte[0]));
  }

  private <T> Optional<T> read(Path file, Function<byte[], T> decode) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new IllegalArgumentException("it is too large");
      }
      byte[] bytes = Files.readAllBytes(file);
      T decoded = decode.apply(bytes);
      if (file.startsWith(folder.path())) {
        folder.guard(file.getFileName().toString(), bytes);
      }
      return Optional.of(decoded);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("cannot use {}: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  private void write(Path file, byte[] bytes) {
    orHalt(() -> folder.write(file.getFileName().toString(), bytes));
  }

  /** Runs a write to the data folder, and stops the node if it fails. */
  public void orHalt(Write write) {
    try (var _ = disk.begin()) {
      write.run();
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw new Halt("shut down during a write, which leaves the old file whole");
      }
      onFatal.accept(e);
      throw new Halt("cannot write in " + folder.path() + ": " + e.getMessage());
    }
  }
}
