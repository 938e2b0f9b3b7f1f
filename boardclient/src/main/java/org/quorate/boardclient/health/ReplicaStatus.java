package org.quorate.boardclient.health;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;

/**
 * What a replica's worker says of itself at {@code /status}. Nothing signs it, so it is for display
 * only.
 *
 * @param ready whether its state is that; otherwise the cause says why not
 * @param serves whether it takes ballots and answers from a current log, which it does a little
 *     before it is ready
 * @param votes whether its sequencer has just told it that it takes part in consensus
 * @param holdsEverything whether it stores its whole share of the log, and so can stand in for a
 *     peer that loses its disk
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
    List<NodeFault> faults,
    boolean serves,
    boolean votes,
    boolean holdsEverything,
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
      Health.of(
          NodeFault.Kind.INCOMPLETE,
          "it serves, and awaits the unordered ballots of a quorum, from all their workers");

  /** The same for one that has yet to find its disk whole. */
  public static final Health CHECKS_BALLOTS =
      Health.of(
          NodeFault.Kind.INCOMPLETE,
          "it serves, and is checking its ballots and fetching those that it lacks");

  public ReplicaStatus {
    faults = List.copyOf(faults);
    openings = List.copyOf(openings);
    Objects.requireNonNull(state);
    Objects.requireNonNull(cause);
    Claimed.time(deadline);
    Claimed.counts(size, ballots, members);
  }

  public ReplicaStatus(
      String election,
      int replica,
      int worker,
      Health health,
      boolean votes,
      long size,
      long ballots,
      boolean closed,
      long round,
      int leader,
      List<Integer> openings,
      long timeMs,
      Instant deadline,
      int members) {
    this(
        election,
        replica,
        worker,
        health.ready(),
        health.state(),
        health.cause(),
        health.faults(),
        health.readyBut(NodeFault.Kind.INCOMPLETE),
        votes,
        !health.has(Health.State.STARTING)
            && !health.has(Health.State.JOINING)
            && !health.has(Health.State.DAMAGED),
        size,
        ballots,
        closed,
        round,
        leader,
        openings,
        timeMs,
        deadline,
        members);
  }

  public Health health() {
    return new Health(faults);
  }
}
