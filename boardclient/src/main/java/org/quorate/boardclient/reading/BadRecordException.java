package org.quorate.boardclient.reading;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A source answered, but not with what the signatures and hashes call for. */
public final class BadRecordException extends IOException {
  private final @Nullable Long entry;
  private final String problem;
  private boolean unconfirmed;

  /** A fault in one of the record's files. */
  public BadRecordException(String problem) {
    super(problem);
    this.entry = null;
    this.problem = problem;
  }

  /** A fault at one position of the log. */
  public BadRecordException(long entry, String problem) {
    super("entry " + entry + ": " + problem);
    this.entry = entry;
    this.problem = problem;
  }

  /** The same fault, where another source gave no answer and may have the right bytes. */
  BadRecordException unconfirmed() {
    BadRecordException same =
        entry == null ? new BadRecordException(problem) : new BadRecordException(entry, problem);
    same.unconfirmed = true;
    return same;
  }

  /** Whether every source answered wrongly. If not, this says nothing of the record itself. */
  public boolean isConfirmed() {
    return !unconfirmed;
  }

  public @Nullable Long entry() {
    return entry;
  }

  /** The message without the position. */
  public String problem() {
    return problem;
  }
}
