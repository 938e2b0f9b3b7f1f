package org.quorate.client.casting;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.quorate.protocol.Blame;

/**
 * What one member has seen of the authorities. It is never shared between members, since a standby
 * slot weakens her ballot's secrecy. Her attempts share it, from their own threads.
 *
 * <p>Failures last for a round, since they may be her own network's. Verified lies outlast it.
 */
final class Suspicions {
  /** The most by which rounds stretch time-outs, so that recovery after an outage stays quick. */
  private static final int MAX_PATIENCE = 4;

  private final int authorities;
  private final int maxStandby;
  private final Set<Integer> liedInMask = new HashSet<>();
  private final Set<Integer> liedAsSealer = new HashSet<>();
  private final Map<Integer, Long> maskFailedAt = new HashMap<>();
  private final Set<Integer> failedAsSealer = new HashSet<>();
  private List<Integer> missed = List.of();
  private final Set<Integer> movedWithin = new HashSet<>();
  private boolean tooFewMasks;
  private volatile int round;

  Suspicions(int authorities, int maxStandby) {
    this.authorities = authorities;
    this.maxStandby = maxStandby;
  }

  /** True if she had not known one of these to give wrong masks. */
  synchronized boolean caught(List<Blame> lies) {
    boolean news = false;
    for (Blame lie : lies) {
      if (lie.role() == Blame.Role.MASK) {
        news |= liedInMask.add(lie.authority());
      } else if (lie.role() == Blame.Role.SEALER) {
        liedAsSealer.add(lie.authority());
      }
    }
    return news;
  }

  synchronized boolean liedInMask(int authority) {
    return liedInMask.contains(authority);
  }

  /** She asked an authority herself, at all its servers, and got no mask. */
  synchronized void maskFailed(int authority) {
    maskFailedAt.put(authority, System.nanoTime());
  }

  /** The authorities that failed her so recently that she need not ask them again. */
  synchronized List<Integer> justSilent() {
    long now = System.nanoTime();
    return maskFailedAt.entrySet().stream()
        .filter(failure -> now - failure.getValue() <= SessionTiming.SILENCE_STANDS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Her latest try got no mask from these. */
  synchronized void wentWithout(List<Integer> authorities) {
    missed = authorities;
  }

  synchronized void sealerFailed(int authority) {
    failedAsSealer.add(authority);
  }

  /** True once a round for each sealer, or a liar could keep her moving by adding servers. */
  synchronized boolean mayMoveWithin(int sealer) {
    return movedWithin.add(sealer);
  }

  /** Ends the round: no sealer can make up for the masks that she lacks. */
  synchronized void tooFewMasks() {
    tooFewMasks = true;
  }

  /** The sealers still worth trying, in random order. Empty when the round is over. */
  synchronized List<Integer> sealers() {
    List<Integer> sealers = new ArrayList<>(authorities);
    for (int j = 1; j <= authorities && !tooFewMasks && liedInMask.size() <= maxStandby; j++) {
      if (!liedInMask.contains(j) && !liedAsSealer.contains(j) && !failedAsSealer.contains(j)) {
        sealers.add(j);
      }
    }
    Collections.shuffle(sealers, ThreadLocalRandom.current());
    // One that gave her no mask may have come back since, but it is the last that she tries.
    sealers.sort(Comparator.comparing(missed::contains));
    return sealers;
  }

  /** Rounds so far, from 0. */
  int round() {
    return round;
  }

  boolean isFirstRound() {
    return round == 0;
  }

  /** The factor on every time-out in this round. */
  int patience() {
    return Math.min(MAX_PATIENCE, 1 << Math.min(round, MAX_PATIENCE));
  }

  synchronized void newRound() {
    maskFailedAt.clear();
    failedAsSealer.clear();
    movedWithin.clear();
    tooFewMasks = false;
    round = round + 1;
    if (sealers().isEmpty()) {
      // The lies alone rule out casting. Her only hope is that a liar has been repaired.
      liedInMask.clear();
      liedAsSealer.clear();
    }
  }
}
