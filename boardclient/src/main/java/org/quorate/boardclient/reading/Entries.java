package org.quorate.boardclient.reading;

import java.util.List;
import org.quorate.tlog.Hash;

/**
 * Consecutive entries from one bundle, already checked against a certified head.
 *
 * @param start the log position of the first
 * @param leaves the entries' leaf hashes
 */
public record Entries(long start, List<byte[]> entries, List<Hash> leaves) {
  /** One past the last position. */
  public long end() {
    return start + entries.size();
  }

  Entries slice(long from, long to) {
    int first = (int) (from - start);
    int last = (int) (to - start);
    return new Entries(from, entries.subList(first, last), leaves.subList(first, last));
  }
}
