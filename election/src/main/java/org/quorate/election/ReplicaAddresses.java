package org.quorate.election;

import java.util.List;

/**
 * Where a replica listens. A sequencer at a worker's peer address runs in that worker's process.
 */
public record ReplicaAddresses(List<WorkerAddresses> workers, String sequencer) {
  public ReplicaAddresses {
    workers = List.copyOf(workers);
  }

  /** A replica that runs as one process. */
  public static ReplicaAddresses single(String address, String peerAddress) {
    return new ReplicaAddresses(List.of(new WorkerAddresses(address, peerAddress)), peerAddress);
  }
}
