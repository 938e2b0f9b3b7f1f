package org.quorate.client.health;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.quorate.net.Health;

/**
 * What a replica's worker says of itself at {@code /status}. Nothing signs it, so it is for display
 * only.
 *
 * @param ready whether its state is that; otherwise the cause says why not
 * @param size entries under its latest certified head
 * @param openings the authorities that have an opening in the log
 * @param timeMs its clock
 * @param deadline the closing time, after any extension
 * @param members how many there are, after any amendments
 */
public record ReplicaStatus(
    String election,
    int replica,
    int worker,
    boolean ready,
    Health.State state,
    String cause,
    long size,
    long ballots,
    boolean closed,
    long round,
    int leader,
    List<Integer> openings,
    long timeMs,
    Instant deadline,
    int members) {
  /**
   * The health of a worker that takes and serves ballots, but cannot stand in for a lost peer yet.
   */
  public static final Health AWAITS_UNORDERED =
      Health.starting(
          "it serves, and awaits the unordered ballots of a quorum, from all their workers");

  /** The same for one that has yet to find its disk whole. */
  public static final Health CHECKS_BALLOTS =
      Health.starting("it serves, and is checking its ballots and fetching those that it lacks");

  private static final String VOTES = "its replica votes, but ";

  /**
   * The health of a worker that cannot call the others, while they and its sequencer are in touch.
   */
  public static Health onlyCannotCall(String cause) {
    return Health.cutOff(VOTES + cause);
  }

  /** Whether a worker that gives this cause helps to order the ballots that other replicas take. */
  public static boolean votesDespite(String cause) {
    return cause.startsWith(VOTES);
  }

  /** Whether a worker that gives this cause takes and serves ballots all the same. */
  public static boolean servesDespite(String cause) {
    return cause.startsWith("it serves, ");
  }

  public ReplicaStatus {
    openings = List.copyOf(openings);
    Objects.requireNonNull(state);
    Objects.requireNonNull(cause);
    Claimed.time(deadline);
    Claimed.counts(size, ballots, members);
  }

  /** Whether it takes and serves ballots, which it does a little before it is ready. */
  public boolean serves() {
    return ready || servesDespite(cause);
  }
}
