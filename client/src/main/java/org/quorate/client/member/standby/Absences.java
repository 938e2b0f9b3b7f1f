package org.quorate.client.member.standby;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Whom a member may go without: an authority that has lied to her, or that t authorities have said
 * they lack, in a note or by answering her without its mask. Silence and slowness never count, so
 * neither load nor her own link can put a slot on standby.
 */
final class Absences {
  private final int threshold;
  private final Set<Integer> liars;
  private final Map<Integer, Set<Integer>> lackedBy = new HashMap<>();

  /** {@code liars} is shared by all her places, and grows. */
  Absences(int threshold, Set<Integer> liars) {
    this.threshold = threshold;
    this.liars = liars;
  }

  void says(int witness, int lacks) {
    lackedBy.computeIfAbsent(lacks, _ -> new HashSet<>()).add(witness);
  }

  boolean hasSaid(int witness, int lacks) {
    return lackedBy.getOrDefault(lacks, Set.of()).contains(witness);
  }

  boolean excuses(int authority) {
    return liars.contains(authority)
        || lackedBy.getOrDefault(authority, Set.of()).size() >= threshold;
  }
}
