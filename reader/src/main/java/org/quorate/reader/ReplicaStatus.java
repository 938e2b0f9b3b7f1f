package org.quorate.reader;

import java.util.List;

/**
 * What a replica's worker says of itself at {@code /status}. Nothing signs it, so it is for display
 * only.
 *
 * @param ready whether it has caught up and serves heads
 * @param size entries under its latest certified head
 * @param openings the authorities that have an opening in the log
 */
public record ReplicaStatus(
    int replica,
    int worker,
    boolean ready,
    long size,
    long ballots,
    boolean closed,
    long round,
    int leader,
    List<Integer> openings) {
  public ReplicaStatus {
    openings = List.copyOf(openings);
  }
}
