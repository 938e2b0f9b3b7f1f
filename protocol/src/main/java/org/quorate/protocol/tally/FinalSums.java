package org.quorate.protocol.tally;

import java.util.List;
import java.util.Optional;
import org.quorate.protocol.definition.Parameters;

/** The public sums of exactly the ballots before the close entry. Not thread-safe. */
public interface FinalSums {
  Parameters parameters();

  long ballots();

  /** How many openings each authority publishes. */
  int parts();

  /** Whether it opens its part of these sums. The caller checks the head that it names. */
  boolean isOpenedBy(Opening opening);

  /**
   * Returns each group's counts, or nothing if the finder cannot find them.
   *
   * @param right for each part, the right openings of t different authorities
   */
  Optional<List<GroupCount>> count(List<List<Opening>> right, CountFinder finder, Hint hint);
}
