package org.quorate.replica.acks;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The order in which an origin asks its peers to verify: start-time fair queueing. Each is asked in
 * inverse proportion to the length of its turns, and none saves up turns while it is away. Not
 * thread-safe.
 */
final class VerifierTurns {
  /** When each peer's next turn begins, in a time that only turns advance. */
  private final SequencedMap<Integer, Double> beginsAt = new LinkedHashMap<>();

  private double time;

  VerifierTurns(int[] peers) {
    for (int peer : peers) {
      beginsAt.put(peer, 0.0);
    }
  }

  /** All the peers. Of two that are equally due, the one asked longest ago comes first. */
  List<Integer> next() {
    return beginsAt.keySet().stream().sorted(Comparator.comparingDouble(this::beginning)).toList();
  }

  void asked(int peer, double turnLength) {
    time = beginning(peer);
    beginsAt.putLast(peer, time + turnLength);
  }

  private double beginning(int peer) {
    return Math.max(time, beginsAt.getOrDefault(peer, time));
  }
}
