package org.quorate.organiser.registrar;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.LockFile;
import org.quorate.protocol.definition.Manifest;

/**
 * Opens a {@link Register}, one turn at a time. Between turns it keeps the key and what the journal
 * says, so a program that takes many reads them again only if another has touched the file.
 */
public final class RegisterTurns {
  /** What a turn left, and the state of the file that it is true of. */
  private record Kept(List<Object> fileState, ChangeJournal journal, BitSet unsent) {}

  /** The file, while its lock is held. */
  record Turn(LockFile lock, RegisterTables tables, ChangeJournal journal, BitSet unsent) {}

  final Path path;
  final Manifest manifest;
  final HeldNotes tell;
  final LatestBackup backup;
  private final Duration patience;

  /**
   * Closing any handle on a file drops all of the process's locks on it, and SQLite's too. So
   * readers hold this for reading, and a look at the file's first bytes holds it for writing.
   */
  final ReadWriteLock handles = new ReentrantReadWriteLock();

  private volatile RegisterKey key = RegisterKey.NONE;
  private volatile @Nullable Kept kept;

  /** Counts the turns that found the file changed by another program. */
  private final AtomicInteger generation = new AtomicInteger();

  RegisterTurns(Path path, Manifest manifest, Consumer<String> tell) {
    this(path, manifest, RegisterLock.PATIENCE, tell);
  }

  RegisterTurns(Path path, Manifest manifest, Duration patience, Consumer<String> tell) {
    this.path = path;
    this.manifest = manifest;
    this.patience = patience;
    this.tell = new HeldNotes(tell);
    backup = new LatestBackup(path, this.tell);
  }

  /** Waits for any other command that has it open. It migrates a file of an earlier release. */
  Register open() throws IOException {
    return open(false, patience);
  }

  /** The same, and waits first for any other change of codes to end. */
  Register openToAmend() throws IOException {
    return open(true, patience);
  }

  /** For a mailing, which should outlast another command's long turn. */
  Register openPatiently() throws IOException {
    return open(false, RegisterLock.PATIENCE);
  }

  private Register open(boolean amends, Duration wait) throws IOException {
    if (generation.get() == 0) {
      RegisterFiles.requireRegister(path);
    }
    LockFile amending = amends ? RegisterLock.AMENDMENTS.await(path, wait, tell.reader) : null;
    Turn turn = null;
    tell.hold();
    try {
      turn = take(wait);
      Register register = new Register(new RegisterAccess(this, amending, turn), manifest);
      register.takeCarriedDetails();
      return register;
    } catch (IOException | RuntimeException e) {
      try (amending;
          var _ = turn == null ? null : turn.lock;
          var _ = turn == null ? null : turn.tables) {
        throw e;
      } finally {
        tell.release();
      }
    }
  }

  Turn take() throws IOException {
    return take(patience);
  }

  private Turn take(Duration wait) throws IOException {
    LockFile lock = RegisterLock.FILE.await(path, wait, tell.reader);
    RegisterTables tables = null;
    try {
      Kept last = kept;
      kept = null;
      if (last == null || !last.fileState.getFirst().equals(touched())) {
        migrateIfOld();
      }
      tables = connect();
      backup.restore(tables, last != null && last.fileState.equals(fileState(tables)));
      if (last == null || !last.fileState.equals(fileState(tables))) {
        last = new Kept(List.of(), replay(tables), tables.spares());
        generation.incrementAndGet();
      }
      return new Turn(lock, tables, last.journal, last.unsent);
    } catch (IOException | RuntimeException e) {
      try (lock;
          var _ = tables) {
        throw e;
      }
    }
  }

  private void migrateIfOld() throws IOException {
    handles.writeLock().lock();
    try {
      if (RegisterFiles.isText(path)) {
        RegisterFiles.migrate(path, manifest, tell);
      }
      try (RegisterTables tables = connect()) {
        if (tables.isUnkeyed()) {
          RegisterFiles.migrate(path, tables, tell);
        }
      }
    } finally {
      handles.writeLock().unlock();
    }
  }

  /** A connection of its own, for a reader. */
  RegisterTables connect() throws IOException {
    RegisterTables tables = RegisterTables.open(path, key);
    try {
      RegisterFormat.requireElection(path, tables.head, manifest);
    } catch (IllegalArgumentException e) {
      tables.close();
      throw e;
    }
    key = tables.key;
    return tables;
  }

  int generation() {
    return generation.get();
  }

  static ChangeJournal replay(RegisterTables tables) throws IOException {
    ChangeJournal journal = new ChangeJournal();
    tables.readJournal(
        (_, line) -> {
          if (!journal.apply(line.getFirst(), line.subList(1, line.size()), _ -> {})) {
            throw tables.damaged();
          }
        });
    return journal;
  }

  /** Call it at the end of a turn, if the file has all that these have. */
  void keep(RegisterTables tables, ChangeJournal journal, BitSet unsent) throws IOException {
    kept = new Kept(fileState(tables), journal, unsent);
  }

  private List<Object> fileState(RegisterTables tables) throws IOException {
    return List.of(touched(), tables.journalLength());
  }

  Map<String, Object> touched() throws IOException {
    return touched(path);
  }

  static Map<String, Object> touched(Path file) throws IOException {
    return Files.readAttributes(file, "unix:ino,ctime");
  }

  /** Whether the last turn could not use the backup, so that changes are refused. */
  public boolean lacksBackup() {
    return backup.isOutOfReach();
  }

  public Path path() {
    return path;
  }
}
