package org.quorate.boardclient.journal;

import java.io.IOException;
import java.util.List;
import org.quorate.protocol.journal.Contents;

/**
 * The registrar's own copy of her journal. It holds only what a quorum of authorities has stored,
 * so nothing in it is ever undone. It is called only on the thread that calls the writer.
 */
public interface JournalCache {
  /** A transaction as it is kept, and what it says. */
  record Stored(long number, byte[] transaction, Contents contents) {}

  /** How many transactions it holds. They are numbered from 1. */
  long size() throws IOException;

  byte[] transaction(long number) throws IOException;

  /** Keeps the next transactions and applies them, all or none. */
  void add(List<Stored> next) throws IOException;
}
