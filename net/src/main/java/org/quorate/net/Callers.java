package org.quorate.net;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What callers may take of a process, over all of its ports. Strangers share one bound, and each
 * peer's organisation has its own, so that none can spend another's. Thread-safe.
 */
final class Callers {
  private static final long HEAP = Runtime.getRuntime().maxMemory();

  /** Room for the longest answer, while something else is under way. */
  private static final long LEAST_FOR_A_PEER = Request.LONGEST_ANSWER + (1 << 20);

  /**
   * Each of an organisation's processes makes one for every two of its cores, to each port. Past
   * half of the limit, they are asked to use only one.
   */
  private static final long CONNECTIONS_OF_A_PEER =
      Math.max(32, Math.min(ConnectionLimit.FILES / 64, HEAP / (2 << 20)));

  /** One organisation. */
  static final class Peer {
    final MemoryBound memory = MemoryBound.forOne(Math.max(LEAST_FOR_A_PEER, HEAP / 24));
    private final Set<ServerConnection> connections = new HashSet<>();

    /**
     * Past the limit its longest silent connection is closed, which may well be dead or unused.
     * Returns whether it is past half of that.
     */
    synchronized boolean add(ServerConnection connection) {
      if (connections.size() >= CONNECTIONS_OF_A_PEER) {
        long now = System.nanoTime();
        ServerConnection oldest =
            connections.stream()
                .max(Comparator.comparingLong(one -> one.silence(now)))
                .orElseThrow();
        connections.remove(oldest);
        EventLoops.run(oldest.channel.eventLoop(), oldest::close);
      }
      connections.add(connection);
      return 2L * connections.size() > CONNECTIONS_OF_A_PEER;
    }

    synchronized void remove(ServerConnection connection) {
      connections.remove(connection);
    }
  }

  final MemoryBound strangers = MemoryBound.forMany(HEAP / 8);
  private final Map<Pin, Peer> peers = new ConcurrentHashMap<>();

  /** Only for keys that a port lists. */
  Peer peer(Pin pin) {
    return peers.computeIfAbsent(pin, _ -> new Peer());
  }
}
