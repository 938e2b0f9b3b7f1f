package org.quorate.client.member.standby;

import java.util.Set;
import org.quorate.client.member.Absences;
import org.quorate.client.member.Answer;
import org.quorate.client.member.Ask;
import org.quorate.client.member.MaskRule;
import org.quorate.client.member.Turns;
import org.quorate.client.member.World;

/**
 * Her code reads a standby slot's share. So she goes without a mask only if her {@link Absences}
 * excuse it, and otherwise asks helpers to fetch it.
 */
public final class StandbyRule implements MaskRule {
  private final World world;
  private final int member;
  private final Turns helpers;

  public StandbyRule(World world, int member) {
    this.world = world;
    this.member = member;
    helpers = new Turns(world.sizes().authorities(), world.random());
  }

  @Override
  public Gathering at(int sealer, Set<Integer> liars) {
    return new AtSealer(sealer, new Absences(world, member, helpers, liars));
  }

  private static final class AtSealer implements Gathering {
    private final int sealer;
    private final Absences absences;

    /** Those that the sealer has fixed for the session to go without, or that the next one will. */
    private Set<Integer> standby = Set.of();

    AtSealer(int sealer, Absences absences) {
      this.sealer = sealer;
      this.absences = absences;
    }

    @Override
    public Set<Integer> unwanted() {
      return standby;
    }

    @Override
    public void startAfresh() {
      absences.forgetWitnesses();
      standby = Set.of();
    }

    @Override
    public Next take(Ask ask, Answer.Masks masks) {
      Set<Integer> named = Set.of();
      if (ask.question instanceof Ask.Open open) {
        named = open.without();
        standby = masks.standby();
      }
      absences.take(ask, masks);
      Set<Integer> lacking = absences.lacking();
      if (!standby.containsAll(named)
          || !lacking.containsAll(standby)
          || lacking.contains(sealer)) {
        // The sealer has left out a mask that she could have had, or its own.
        return new Next.Leave();
      } else if (!absences.areAllExcused()) {
        return new Next.AskOthers(absences);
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
  }
}
