package org.quorate.voter.member;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;

/**
 * The masks that her session at one sealer lacks. She may go without that of an authority which has
 * lied to her, or which t authorities have said they lack, in a note or by answering her without
 * it. One of those is honest. She asks helpers to fetch any other, and each honest helper either
 * brings it or is one more witness.
 *
 * <p>A node's silence to her never counts, so her own link can leave no mask out.
 */
public final class Absences {
  record Help(Peer helper, Ask.Fetch fetch) {}

  private final World world;
  private final int member;
  private final Turns helpers;
  private final Set<Integer> liars;
  private final Set<Integer> lacking = new HashSet<>();
  private final Set<Integer> askedToHelp = new HashSet<>();
  private final Map<Integer, Set<Integer>> lackedBy = new HashMap<>();

  /** {@code helpers} and {@code liars} are shared by all her places, and the latter grows. */
  public Absences(World world, int member, Turns helpers, Set<Integer> liars) {
    this.world = world;
    this.member = member;
    this.helpers = helpers;
    this.liars = liars;
  }

  /** Takes the notes that came in the answer to an open or a fetch. */
  public void take(Ask ask, Answer.Masks masks) {
    if (ask.question instanceof Ask.Open) {
      askedToHelp.clear();
      authorities().forEach(lacking::add);
    }
    lacking.removeAll(masks.reports().keySet());
    masks.reports().forEach((author, all) -> all.forEach(j -> says(author, j)));
    Set<Integer> asked = ask.question instanceof Ask.Fetch fetch ? fetch.wanted() : lacking;
    asked.stream().filter(lacking::contains).forEach(j -> says(ask.to.number(), j));
  }

  public void forgetWitnesses() {
    lackedBy.clear();
  }

  public Set<Integer> lacking() {
    return lacking;
  }

  public boolean excuses(int authority) {
    return liars.contains(authority) || witnesses(authority).size() >= world.sizes().threshold();
  }

  public boolean areAllExcused() {
    return lacking.stream().allMatch(this::excuses);
  }

  /**
   * Her next request for this session, or null if she has asked all who could help. An authority
   * whose mask she lacks may be dead, so she asks it only when no other is left.
   */
  @Nullable Help nextHelp(int session) {
    Set<Integer> wanted = lacking.stream().filter(j -> !excuses(j)).collect(Collectors.toSet());
    IntPredicate canHelp =
        j -> !askedToHelp.contains(j) && wanted.stream().anyMatch(k -> !witnesses(k).contains(j));
    if (authorities().noneMatch(canHelp)) {
      return null;
    }
    IntPredicate isLive = canHelp.and(j -> !lacking.contains(j));
    IntPredicate isUnexcused = canHelp.and(wanted::contains);
    int helper =
        helpers.next(
            authorities().anyMatch(isLive)
                ? isLive
                : authorities().anyMatch(isUnexcused) ? isUnexcused : canHelp);
    askedToHelp.add(helper);
    return new Help(
        Peer.server(helper, helpers.index(member, world.servers(helper))),
        new Ask.Fetch(session, wanted));
  }

  private void says(int witness, int lacks) {
    lackedBy.computeIfAbsent(lacks, _ -> new HashSet<>()).add(witness);
  }

  private Set<Integer> witnesses(int authority) {
    return lackedBy.getOrDefault(authority, Set.of());
  }

  private IntStream authorities() {
    return IntStream.rangeClosed(1, world.sizes().authorities());
  }
}
