package org.quorate.authority.issuing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.quorate.net.Endpoint;
import org.quorate.net.Pin;
import org.quorate.protocol.line.CastingLimits;

/**
 * Which of a server's marks are confirmed, and what waits for that. A peer's memory is a witness
 * only if this server knew it before a mark that was confirmed. A memory that began later may have
 * missed a lost run, so its answers wait for a witness's.
 *
 * <p>{@link SnapshotGuard} holds the lock, and completes {@link #takeDue} once it is free.
 */
final class MarkWitnesses {
  /** How long other peers' answers wait while no witness answers at all. */
  static final int PATIENT_TICKS = 2_000 / CastingLimits.TICK;

  private record Newcomer(String run, long fromMark) {}

  private final int peersNeeded;

  /** The run of each peer that is a witness. */
  private final Map<Endpoint, String> witnesses = new HashMap<>();

  private final Map<Endpoint, Newcomer> newcomers = new HashMap<>();

  /** The highest mark that each authority has answered. */
  private final Map<Pin, Long> answered = new HashMap<>();

  private final NavigableMap<Long, CompletableFuture<Void>> awaitWitness = new TreeMap<>();
  private final NavigableMap<Long, CompletableFuture<Void>> awaitPeers = new TreeMap<>();
  private long confirmed;
  private int quietTicks;

  MarkWitnesses(int peersNeeded) {
    this.peersNeeded = peersNeeded;
  }

  boolean isWitness(Endpoint peer, String run) {
    return run.equals(witnesses.get(peer));
  }

  boolean hasNewcomer() {
    return !newcomers.isEmpty();
  }

  boolean hasNoWitness() {
    return witnesses.isEmpty();
  }

  /** The peer is no witness until a mark is confirmed that has yet to be made. */
  void meet(Endpoint peer, String run, long nextMark) {
    witnesses.remove(peer);
    newcomers.merge(
        peer, new Newcomer(run, nextMark), (known, met) -> known.run.equals(run) ? known : met);
  }

  /** A witness has answered this mark, and shown no lost run. */
  void confirm(long mark) {
    confirmed = Math.max(confirmed, mark);
    quietTicks = 0;
    admit(confirmed);
  }

  /** Every session has ended, so no mark so far is in doubt, and no peer has missed anything. */
  void startAfresh(long latestMark) {
    confirm(latestMark);
    admit(Long.MAX_VALUE);
  }

  private void admit(long upTo) {
    for (var each = newcomers.entrySet().iterator(); each.hasNext(); ) {
      var newcomer = each.next();
      if (newcomer.getValue().fromMark <= upTo) {
        witnesses.put(newcomer.getKey(), newcomer.getValue().run);
        each.remove();
      }
    }
  }

  /** Notes an answer. The result completes once its mark is confirmed. */
  CompletableFuture<Void> answered(Pin authority, long mark) {
    answered.merge(authority, mark, Math::max);
    return awaitWitness.computeIfAbsent(mark, _ -> new CompletableFuture<>());
  }

  /** It is confirmed, and has as many authorities' answers as a delivery needs. */
  CompletableFuture<Void> whenAnswered(long mark) {
    return awaitPeers.computeIfAbsent(mark, _ -> new CompletableFuture<>());
  }

  /** Call it at each tick. True once it should wait for its witnesses no longer. */
  boolean givesUp() {
    quietTicks = awaitWitness.isEmpty() ? 0 : quietTicks + 1;
    return quietTicks >= PATIENT_TICKS;
  }

  /** Removes the waits that are over. */
  List<CompletableFuture<Void>> takeDue() {
    List<CompletableFuture<Void>> due = new ArrayList<>();
    take(awaitWitness, confirmed, due);
    if (!awaitPeers.isEmpty()) {
      answered.values().stream()
          .sorted(Comparator.reverseOrder())
          .skip(peersNeeded - 1)
          .findFirst()
          .ifPresent(mark -> take(awaitPeers, Math.min(mark, confirmed), due));
    }
    return due;
  }

  private static <T> void take(NavigableMap<Long, T> from, long upTo, List<T> to) {
    Map<Long, T> over = from.headMap(upTo, true);
    to.addAll(over.values());
    over.clear();
  }
}
