package org.quorate.organiser.registrar;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;

/**
 * Keeps the latest {@link RegisterBackup} level with its register, so that either disk can be lost.
 * Each takes the lines of the journal that only the other has. Use it only in a turn.
 */
final class LatestBackup {
  private static final Duration FOR_EACH_LINE = Duration.ofMillis(5);

  /** What the backup held when its file was in this state. */
  private record Seen(Map<String, Object> state, long length, BitSet spares) {}

  /** The same, with its journal's sealed lines after the first {@code skipped}. */
  private record Read(Seen seen, long skipped, List<byte[]> lines) {}

  private interface Work<T> {
    T on(RegisterTables copy) throws IOException;
  }

  interface Visit {
    void to(BackupDisk disk) throws IOException;
  }

  private final Path register;
  private final BackupNotes notes;
  private final Duration limit;
  private final Consumer<String> tell;
  private @Nullable BackupDisk latest;

  /** The register's state when the two were last level. */
  private List<Object> levelAt = List.of();

  private Seen level = new Seen(Map.of(), 0, new BitSet());
  private String lastTrouble = "";

  /** Why this turn could not compare the two, or nothing. */
  private volatile String uncompared = "";

  LatestBackup(Path register, Consumer<String> tell) {
    this(register, BackupDisk.LIMIT, tell);
  }

  LatestBackup(Path register, Duration limit, Consumer<String> tell) {
    this.register = register;
    notes = new BackupNotes(register);
    this.limit = limit;
    this.tell = tell;
  }

  /** It does not touch the backup's disk. */
  static Optional<Path> of(Path register) throws IOException {
    return new BackupNotes(register).latest();
  }

  /** Makes this the latest, and tells the one before it, if that is in reach. */
  synchronized void name(Path backup) throws IOException {
    notes.nameNoNext(backup);
    var _ =
        troubleOf(
            disk -> {
              if (!disk.path.equals(backup)) {
                var _ =
                    disk.get(
                        () -> {
                          boolean isThere = Files.exists(disk.path);
                          if (isThere) {
                            notes.nameNext(disk.path, backup);
                          }
                          return isThere;
                        });
              }
            });
    notes.nameLatest(backup);
  }

  /**
   * Visits the backup that the register knows as its latest, and each that has followed it. Returns
   * why the last could not be used, or nothing.
   */
  synchronized String visitUpToNewest(Visit visit) {
    Set<Path> visited = new HashSet<>();
    while (true) {
      String trouble = troubleOf(visit);
      int before = visited.size();
      var _ =
          troubleOf(
              disk -> {
                Optional<Path> next = disk.get(() -> notes.after(disk.path));
                if (next.isPresent() && visited.add(disk.path)) {
                  notes.nameLatest(next.get());
                } else if (disk.get(() -> notes.wasMovedIntoPlace(disk.path))) {
                  PendingFile.delete(notes.own());
                  visited.add(disk.path);
                  tell.accept(
                      "%s was put back, and has no backup now. Run `quorate roll backup`."
                          .formatted(register));
                }
              });
      if (visited.size() == before) {
        return trouble;
      }
    }
  }

  /**
   * Begins a turn. It takes what only a backup has, as after a snapshot, or a kill between the two
   * writes.
   *
   * @param isAsLeft whether the register is as this program's last turn left it
   */
  synchronized void restore(RegisterTables own, boolean isAsLeft) {
    uncompared =
        visitUpToNewest(
            disk -> {
              if (!isAsLeft
                  || !uncompared.isEmpty()
                  || !level.state.equals(disk.get(() -> stateOf(disk.path)))) {
                restore(own, disk);
              }
            });
  }

  private static Map<String, Object> stateOf(Path backup) throws IOException {
    Require.that(Files.isRegularFile(backup), backup + " is not there.");
    return RegisterTurns.touched(backup);
  }

  /**
   * Call it before any line is written, since a backup that was not compared may have another in
   * its place.
   */
  synchronized void requireCompared() throws IOException {
    requireNo(uncompared);
  }

  /** As the last turn found it. It needs no turn. */
  boolean isOutOfReach() {
    return !uncompared.isEmpty();
  }

  synchronized void restore(RegisterTables own, BackupDisk disk) throws IOException {
    Read copy = compared(own, disk);
    if (copy.seen.length < own.journalLength()) {
      return;
    }
    own.take(copy.lines, new BitSet());
    // A spare that a damaged backup fails to list was not sent.
    BitSet sent = RegisterTurns.replay(own).handedOut();
    sent.and(own.spares());
    sent.andNot(copy.seen.spares);
    own.take(List.of(), sent);
    level = copy.seen;
    if (!copy.lines.isEmpty() || !sent.isEmpty()) {
      tell.accept(
          "%s was older than its backup %s, and has taken the later changes."
              .formatted(register, disk.path));
    }
  }

  /** Gives the backup a change whose transaction is still open, or throws. */
  synchronized void require(RegisterTables own, BitSet spares) throws IOException {
    requireNo(troubleOf(disk -> bringUp(disk, own, spares)));
  }

  private static void requireNo(String trouble) throws IOException {
    if (!trouble.isEmpty()) {
      throw new IOException(
          "this needs the backup, which cannot be used: %s Attach its disk, or make another with `quorate roll backup`, and try again."
              .formatted(trouble));
    }
  }

  /**
   * Gives it the rest, now or in a later turn. {@code changed} is whether this turn has written
   * any.
   */
  synchronized void update(RegisterTables own, BitSet spares, boolean changed) throws IOException {
    if (!changed && levelAt.equals(state(own, spares))) {
      return;
    }
    String trouble = troubleOf(disk -> bringUp(disk, own, spares));
    if (!trouble.isEmpty() && !trouble.equals(lastTrouble)) {
      tell.accept(
          "changes are refused while the backup cannot be used: %s Attach its disk, or run `quorate roll backup`."
              .formatted(trouble));
    }
    lastTrouble = trouble;
  }

  private void bringUp(BackupDisk disk, RegisterTables own, BitSet spares) throws IOException {
    Seen seen = compared(own, disk).seen;
    Require.that(seen.length <= own.journalLength(), disk.path + " has later changes.");
    List<byte[]> lines = own.sealedLinesAfter(seen.length);
    BitSet sent = (BitSet) seen.spares.clone();
    sent.andNot(spares);
    Map<String, Object> state =
        lines.isEmpty() && sent.isEmpty()
            ? seen.state
            : withCopy(
                own,
                disk,
                FOR_EACH_LINE.multipliedBy((long) lines.size() + sent.cardinality()),
                copy -> {
                  Require.that(
                      copy.journalLength() == seen.length, disk.path + " has later changes.");
                  copy.take(lines, sent);
                  RegisterFiles.eraseRollbackFile(disk.path);
                  return RegisterTurns.touched(disk.path);
                });
    level = new Seen(state, own.journalLength(), (BitSet) spares.clone());
    levelAt = state(own, spares);
  }

  private List<Object> state(RegisterTables own, BitSet spares) throws IOException {
    return List.of(own.journalLength(), spares.cardinality(), notes.own().toFile().lastModified());
  }

  /** Requires the lines that both have to be the same, and gives those that only the backup has. */
  private Read compared(RegisterTables own, BackupDisk disk) throws IOException {
    long length = own.journalLength();
    Seen last = level;
    Read read =
        withCopy(
            own,
            disk,
            Duration.ZERO,
            copy -> {
              Map<String, Object> state = RegisterTurns.touched(disk.path);
              boolean isSame = last.state.equals(state);
              // The lines that it had when it was last level need no second look.
              long skipped = isSame ? Math.max(0, Math.min(length, last.length) - 1) : 0;
              return new Read(
                  new Seen(state, copy.journalLength(), isSame ? last.spares : copy.spares()),
                  skipped,
                  copy.sealedLinesAfter(skipped));
            });
    long shared = Math.min(length, read.seen.length);
    int both = Math.clamp(shared - read.skipped, 0, read.lines.size());
    Require.that(
        own.lines(read.skipped, shared)
            .equals(read.lines.stream().limit(both).map(own.key::open).toList()),
        disk.path + " has other changes.");
    return new Read(read.seen, shared, read.lines.subList(both, read.lines.size()));
  }

  private static <T> T withCopy(RegisterTables own, BackupDisk disk, Duration more, Work<T> work)
      throws IOException {
    String sealing = RegisterBackup.sealingOf(own.database);
    Path path = disk.path;
    return disk.get(
        more,
        () -> {
          var _ = stateOf(path);
          try (var _ = RegisterBackup.lockIfUsed(path)) {
            Require.that(
                RegisterBackup.hasSealing(path, sealing),
                path + " has another election, format or passphrase.");
            try (RegisterTables copy = RegisterTables.open(path, own.key)) {
              return work.on(copy);
            }
          }
        });
  }

  /** Returns why the visit failed, or nothing. Without a backup there is none to make. */
  private String troubleOf(Visit visit) {
    try {
      Path path = notes.latest().orElse(null);
      if (path != null) {
        if (latest == null || !latest.path.equals(path)) {
          latest = new BackupDisk(path, limit);
        }
        visit.to(latest);
      }
      return "";
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
