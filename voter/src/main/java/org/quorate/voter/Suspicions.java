package org.quorate.voter;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.quorate.group.Entropy;
import org.quorate.protocol.Blame;

/**
 * What one member has seen of the authorities. It is never shared between members: a standby slot
 * weakens her ballot's secrecy, so only her own observation may cause one.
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
  private final Set<Integer> failedMask = new HashSet<>();
  private final Set<Integer> failedAsSealer = new HashSet<>();
  private int patience = 1;

  Suspicions(int authorities, int maxStandby) {
    this.authorities = authorities;
    this.maxStandby = maxStandby;
  }

  void caught(List<Blame> lies) {
    for (Blame lie : lies) {
      if (lie.role() == Blame.Role.MASK) {
        liedInMask.add(lie.authority());
      } else if (lie.role() == Blame.Role.SEALER) {
        liedAsSealer.add(lie.authority());
      }
    }
  }

  void maskFailed(int authority) {
    failedMask.add(authority);
  }

  void sealerFailed(int authority) {
    failedAsSealer.add(authority);
  }

  /** The authorities whose slots will not be fresh. */
  Set<Integer> standby() {
    Set<Integer> standby = new TreeSet<>(liedInMask);
    standby.addAll(failedMask);
    return standby;
  }

  boolean tooManyOnStandby() {
    return standby().size() > maxStandby;
  }

  /** The sealers still worth trying, in random order. Empty when the round is over. */
  List<Integer> sealers() {
    List<Integer> sealers = new ArrayList<>(authorities);
    Set<Integer> standby = standby();
    for (int j = 1; j <= authorities && standby.size() <= maxStandby; j++) {
      if (!standby.contains(j) && !liedAsSealer.contains(j) && !failedAsSealer.contains(j)) {
        sealers.add(j);
      }
    }
    Collections.shuffle(sealers, Entropy.secure());
    return sealers;
  }

  /** The factor on every time-out in this round. */
  int patience() {
    return patience;
  }

  void newRound() {
    failedMask.clear();
    failedAsSealer.clear();
    patience = Math.min(2 * patience, MAX_PATIENCE);
    if (sealers().isEmpty()) {
      // The lies alone rule out casting. Her only hope is that a liar has been repaired.
      liedInMask.clear();
      liedAsSealer.clear();
    }
  }
}
