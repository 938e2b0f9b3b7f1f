package org.quorate.client.reading;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A source answered, but not with what the signatures and hashes call for. */
public final class BadRecordException extends IOException {
  private final @Nullable Long entry;
  private final String problem;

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

  public @Nullable Long entry() {
    return entry;
  }

  /** The message without the position. */
  public String problem() {
    return problem;
  }
}
