package org.quorate.boardclient.health;

import java.util.List;
import java.util.Objects;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;

/**
 * What an authority's counter says of itself at {@code /status}. Nothing signs it, so it is for
 * display only.
 *
 * @param size log entries that it has verified
 * @param opened whether it has released its opening
 */
public record AuthorityStatus(
    String election,
    int authority,
    boolean ready,
    Health.State state,
    String cause,
    List<NodeFault> faults,
    long size,
    long ballots,
    boolean closed,
    boolean opened) {
  public AuthorityStatus {
    faults = List.copyOf(faults);
    Objects.requireNonNull(state);
    Objects.requireNonNull(cause);
    Claimed.counts(size, ballots);
  }

  public AuthorityStatus(
      String election,
      int authority,
      Health health,
      long size,
      long ballots,
      boolean closed,
      boolean opened) {
    this(
        election,
        authority,
        health.ready(),
        health.state(),
        health.cause(),
        health.faults(),
        size,
        ballots,
        closed,
        opened);
  }

  public Health health() {
    return new Health(faults);
  }

  /** The same figures, with these faults too. */
  public AuthorityStatus and(Health other) {
    return new AuthorityStatus(
        election, authority, health().and(other), size, ballots, closed, opened);
  }
}
