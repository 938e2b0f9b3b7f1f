package org.quorate.protocol.tally;

import java.util.List;

/**
 * Counts that somebody claims, which may spare a search. Nothing in them is trusted, not even how
 * many there are.
 */
public interface Hint {
  Hint NONE = List::of;

  /** For each group, a count of each of the election's answers. Asked only once it is needed. */
  List<List<Long>> claimed();
}
