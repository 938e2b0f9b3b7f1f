package org.quorate.registrar.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.quorate.base.LockFile;
import org.quorate.election.KeyFile;

/**
 * The locks on a register, each a file beside it. SQLite's own last for one transaction, and a
 * command makes several. {@link #FILE} is always taken last.
 */
public enum RegisterLock {
  /** Held from a change of codes' first look at the board to its end, so that no two overlap. */
  AMENDMENTS(".amendments.lock"),

  /** Held while a backup is made, since that works on a snapshot with a fixed name. */
  BACKUP(".backup.lock"),
  /** For reading and writing the file. It is never held during output or a wait for the board. */
  FILE(".lock");

  /** For a command that has no {@code --wait}. Migrating millions of members takes minutes. */
  static final Duration PATIENCE = Duration.ofMinutes(10);

  private final String suffix;

  RegisterLock(String suffix) {
    this.suffix = suffix;
  }

  public Path beside(Path register) throws IOException {
    return Path.of(register.toRealPath() + suffix);
  }

  LockFile await(Path register, Duration patience, Consumer<String> tell) throws IOException {
    KeyFile.requirePrivate(register, "the registrar's secret");
    return LockFile.await(beside(register), register, patience, tell);
  }
}
