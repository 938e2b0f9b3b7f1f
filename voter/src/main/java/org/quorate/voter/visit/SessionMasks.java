package org.quorate.voter.visit;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The masks that her sessions at one sealer lack. Even one escrow slot could one day give her
 * answers to t - 1 liars. So she goes without a mask only if its authority has lied to her, or if t
 * authorities have said that they lack it, in a note or by answering her without it. One of those
 * is honest. A node's silence to her never counts, so her own link can leave no mask out.
 */
final class SessionMasks {
  /** What she does after her sealer's delivery. */
  enum Next {
    GO_ON,
    OPEN_AGAIN,
    LEAVE
  }

  private final Surroundings.Election election;
  private final int sealer;
  private final Set<Integer> liars;

  /** Whose notes did not open here. The sealer may have spoiled them, so no other hears of it. */
  private final Set<Integer> unopened = new HashSet<>(0);

  private final Set<Integer> lacking = new TreeSet<>();
  private final Set<Integer> asked = new HashSet<>(0);
  private final Map<Integer, Set<Integer>> witnesses = new HashMap<>(0);

  /** {@code liars} are those whose masks she has proven wrong, at any sealer. The set grows. */
  SessionMasks(Surroundings.Election election, int sealer, Set<Integer> liars) {
    this.election = election;
    this.sealer = sealer;
    this.liars = liars;
  }

  /** The authorities whose masks her next open here does not want. */
  Set<Integer> unwanted() {
    Set<Integer> unwanted = new TreeSet<>(unopened);
    unwanted.addAll(liars);
    return unwanted;
  }

  /** Takes the answer to an open that did not want those masks. */
  Next opened(Set<Integer> unwanted, Answer.Masks masks) {
    asked.clear();
    for (int j = 1; j <= election.authorities(); j++) {
      lacking.add(j);
    }
    take(sealer, lacking, masks);
    unopened.addAll(masks.unopened());
    if (lacking.contains(sealer) || !Collections.disjoint(masks.reports().keySet(), unwanted)) {
      return Next.LEAVE;
    }
    if (lacking.size() <= election.maxAbsent()) {
      return Next.GO_ON;
    }
    // Each further open here wants fewer notes, so she makes at most h of them.
    return unwanted.containsAll(unwanted()) ? Next.LEAVE : Next.OPEN_AGAIN;
  }

  /** Takes an authority's answer to a request for these masks. */
  void take(int carrier, Set<Integer> wanted, Answer.Masks masks) {
    liars.addAll(masks.liars());
    lacking.removeAll(masks.reports().keySet());
    masks.reports().forEach((author, named) -> named.forEach(j -> witnessesOf(j).add(author)));
    wanted.stream().filter(lacking::contains).forEach(j -> witnessesOf(j).add(carrier));
  }

  /** The masks that she lacks and may not go without. */
  Set<Integer> needed() {
    Set<Integer> needed = new TreeSet<>(lacking);
    needed.removeIf(j -> liars.contains(j) || witnessesOf(j).size() >= election.threshold());
    return needed;
  }

  Set<Integer> lacking() {
    return lacking;
  }

  /** Whether that authority would bring a mask that she needs, or else be one more witness. */
  boolean couldHelp(int helper) {
    return !asked.contains(helper)
        && needed().stream().anyMatch(j -> !witnessesOf(j).contains(helper));
  }

  /** The lower, the sooner she asks it. One whose mask she lacks may be dead. */
  int rankAsHelper(int helper) {
    return !lacking.contains(helper) ? 0 : needed().contains(helper) ? 1 : 2;
  }

  void asks(int helper) {
    asked.add(helper);
  }

  /** What was said for an earlier ballot of hers may no longer be true. */
  void forgetWitnesses() {
    witnesses.clear();
  }

  private Set<Integer> witnessesOf(int authority) {
    return witnesses.computeIfAbsent(authority, _ -> new HashSet<>());
  }
}
