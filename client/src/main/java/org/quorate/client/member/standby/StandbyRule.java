package org.quorate.client.member.standby;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.client.member.Answer;
import org.quorate.client.member.Ask;
import org.quorate.client.member.MaskRule;
import org.quorate.client.member.Peer;
import org.quorate.client.member.Turns;
import org.quorate.client.member.World;

/**
 * Her code reads a standby slot's share. So she goes without a mask only if her {@link Absences}
 * excuse it, and otherwise asks helpers to fetch it.
 */
public final class StandbyRule implements MaskRule {
  private final World world;
  private final World.Sizes sizes;
  private final int member;
  private final Turns helpers;

  public StandbyRule(World world, int member) {
    this.world = world;
    this.sizes = world.sizes();
    this.member = member;
    helpers = new Turns(sizes.authorities(), world.random());
  }

  @Override
  public Gathering at(int sealer, Set<Integer> liars) {
    return new AtSealer(sealer, liars);
  }

  private final class AtSealer implements Gathering, Helpers {
    private final int sealer;
    private final Set<Integer> liars;

    /** The authorities whose masks the session still lacks. */
    private final Set<Integer> lacking = new HashSet<>();

    /** Those that she has asked to fetch them. */
    private final Set<Integer> askedToHelp = new HashSet<>();

    /** Those that the sealer has fixed for the session to go without, or that the next one will. */
    private Set<Integer> standby = Set.of();

    private Absences absences;

    AtSealer(int sealer, Set<Integer> liars) {
      this.sealer = sealer;
      this.liars = liars;
      absences = new Absences(sizes.threshold(), liars);
    }

    @Override
    public Set<Integer> unwanted() {
      return standby;
    }

    @Override
    public void startAfresh() {
      absences = new Absences(sizes.threshold(), liars);
      standby = Set.of();
    }

    @Override
    public Next take(Ask ask, Answer.Masks masks) {
      Set<Integer> named = Set.of();
      if (ask.question instanceof Ask.Open open) {
        named = open.without();
        standby = masks.standby();
        askedToHelp.clear();
        authorities().forEach(lacking::add);
      }
      lacking.removeAll(masks.reports().keySet());
      masks.reports().forEach((author, all) -> all.forEach(j -> absences.says(author, j)));
      Set<Integer> asked = ask.question instanceof Ask.Fetch fetch ? fetch.wanted() : lacking;
      asked.stream().filter(lacking::contains).forEach(j -> absences.says(ask.to.number(), j));

      if (!standby.containsAll(named)
          || !lacking.containsAll(standby)
          || lacking.contains(sealer)) {
        // The sealer has left out a mask that she could have had, or its own.
        return new Next.Leave();
      } else if (!unexcused().isEmpty()) {
        return new Next.AskOthers(this);
      } else if (lacking.equals(standby)) {
        return new Next.Commit();
      }
      standby = Set.copyOf(lacking);
      return new Next.OpenAgain();
    }

    @Override
    public boolean isSealerNamed() {
      return absences.excuses(sealer);
    }

    /** An authority whose mask she lacks may be dead, so she asks it only when no other is left. */
    @Override
    public @Nullable Help next(int session) {
      Set<Integer> wanted = unexcused();
      IntPredicate canHelp =
          j -> !askedToHelp.contains(j) && wanted.stream().anyMatch(k -> !absences.hasSaid(j, k));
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

    @Override
    public Set<Integer> lacking() {
      return lacking;
    }

    private Set<Integer> unexcused() {
      return lacking.stream().filter(j -> !absences.excuses(j)).collect(Collectors.toSet());
    }

    private IntStream authorities() {
      return IntStream.rangeClosed(1, sizes.authorities());
    }
  }
}
