package org.quorate.registrar.store;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.quorate.base.LockFile;

/**
 * A register's file while its lock is held, and what its journal says. For one thread at a time.
 */
public final class RegisterTurn {
  final LockFile lock;
  public final RegisterTables tables;
  public final ChangeJournal journal;

  /** The spares whose secrets the file still has. */
  final BitSet unsent;

  private boolean writing;
  private boolean failed;

  RegisterTurn(LockFile lock, RegisterTables tables, ChangeJournal journal, BitSet unsent) {
    this.lock = lock;
    this.tables = tables;
    this.journal = journal;
    this.unsent = unsent;
  }

  boolean isWriting() {
    return writing;
  }

  /** Whether a transaction was rolled back, so that memory may be ahead of the file. */
  boolean hasFailed() {
    return failed;
  }

  /** Does the work in one SQLite transaction, or as a part of the one that is open. */
  public void transaction(Database.Work work) throws IOException {
    if (writing) {
      work.run();
      return;
    }
    writing = true;
    try {
      tables.database.transaction(work);
    } catch (IOException | RuntimeException e) {
      failed = true;
      throw e;
    } finally {
      writing = false;
    }
  }

  /** Appends a line to the journal, and has the rows follow it. Call it in a transaction. */
  public void apply(String kind, List<String> fields) throws IOException {
    tables.apply(journal, kind, fields);
    if (kind.equals(ChangeJournal.SENT)) {
      int spare = Integer.parseInt(fields.getFirst());
      tables.eraseSpare(spare);
      unsent.clear(spare);
    }
  }
}
