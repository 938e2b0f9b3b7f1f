package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.LockFile;
import org.quorate.organiser.Database;

/** One command's hold on a {@link Register}'s file: its locks, transactions, stamp and backup. */
final class RegisterAccess implements AutoCloseable {
  interface Call<T> {
    T get() throws IOException;
  }

  private final RegisterTurns turns;
  private final @Nullable LockFile amending;
  private final RegisterStamp stamp;

  /** Null while others may use the file. */
  private @Nullable LockFile lock;

  private RegisterTables tables;
  private ChangeJournal journal;
  private BitSet unsent;

  /** Whether a change is under way in a file that does not fit its stamp. It gets no new stamp. */
  private boolean mayBeCopy;

  private boolean writing;

  /** Whether it has written anything that the backup lacks. */
  private boolean wrote;

  /** Whether a transaction failed, so that memory is ahead of the file. */
  private boolean failed;

  RegisterAccess(RegisterTurns turns, @Nullable LockFile amending, RegisterTurns.Turn turn)
      throws IOException {
    this.turns = turns;
    this.amending = amending;
    stamp = new RegisterStamp(turns.path);
    enter(turn);
  }

  private void enter(RegisterTurns.Turn turn) throws IOException {
    lock = turn.lock();
    tables = turn.tables();
    journal = turn.journal();
    unsent = turn.unsent();
    mayBeCopy = journal.hasChangeUnderWay() && !stamp.isCurrent(tables.journalLength());
  }

  /**
   * Lets others use the file during a wait. They may correct members, and record what became of
   * pending changes, so anything that was read before must be read again. If the wait fails, this
   * can only be closed.
   */
  <T> T aside(Call<T> wait) throws IOException {
    letGo();
    T answer = wait.get();
    resume();
    return answer;
  }

  /** Gives up the file until {@link #resume}. */
  void letGo() throws IOException {
    LockFile held = lock;
    if (held == null) {
      return;
    }
    lock = null;
    try (held;
        var _ = tables) {
      if (!failed) {
        RegisterFiles.eraseRollbackFile(turns.path);
        turns.keep(tables, journal, unsent);
        updateBackup();
      }
    }
  }

  private void updateBackup() throws IOException {
    if (!writing) {
      turns.backup.update(tables, unsent, wrote);
      wrote = false;
    }
  }

  void resume() throws IOException {
    if (lock == null) {
      enter(turns.take());
    }
  }

  /** Whether no other can begin, post or hand out a change of code while this is open. */
  boolean isAmending() {
    return amending != null;
  }

  RegisterTables tables() {
    return tables;
  }

  ChangeJournal journal() {
    return journal;
  }

  /** The spares whose secrets the file still has. */
  BitSet unsent() {
    return unsent;
  }

  /**
   * Whether this turn changes no code, and may write no line since its backup is out of reach. What
   * the board shows is then left for a later turn to record.
   */
  boolean onlyReads() {
    return !isAmending() && turns.lacksBackup();
  }

  /** Call it in a transaction. */
  void append(String kind, List<String> fields) throws IOException {
    turns.backup.requireCompared();
    tables.apply(journal, kind, fields);
  }

  boolean mayBeCopy() {
    return mayBeCopy;
  }

  /** Call it once the journal says what the original may have done. */
  void takeForOriginal() throws IOException {
    mayBeCopy = false;
    stamp.renew();
  }

  /** Makes these changes in one transaction. Only a file with a change under way needs a stamp. */
  void atOnce(Database.Work changes) throws IOException {
    if (failed) {
      throw new IOException("an earlier write to " + turns.path + " failed.");
    }
    if (writing) {
      changes.run();
      return;
    }
    if (!mayBeCopy) {
      stamp.announce(tables.journalLength());
    }
    writing = true;
    wrote = true;
    try {
      tables.database.transaction(changes);
    } catch (IOException | RuntimeException e) {
      failed = true;
      throw e;
    } finally {
      writing = false;
    }
    if (mayBeCopy || !journal.hasChangeUnderWay()) {
      stamp.remove();
    } else {
      stamp.renew();
    }
  }

  /**
   * The same, for changes that the board could not give back. The backup takes them before the
   * transaction ends, and if it cannot, they are not made.
   */
  void onBothDisks(Database.Work changes) throws IOException {
    boolean isWhole = !writing;
    atOnce(
        () -> {
          changes.run();
          if (isWhole) {
            turns.backup.require(tables, unsent);
          }
        });
    wrote = !isWhole;
  }

  @Override
  public void close() throws IOException {
    try (amending) {
      letGo();
    } finally {
      turns.tell.release();
    }
  }
}
