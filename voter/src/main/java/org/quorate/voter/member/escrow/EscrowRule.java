package org.quorate.voter.member.escrow;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.quorate.voter.member.Absences;
import org.quorate.voter.member.Answer;
import org.quorate.voter.member.Ask;
import org.quorate.voter.member.MaskRule;
import org.quorate.voter.member.Turns;
import org.quorate.voter.member.World;

/**
 * An escrow slot is as secret as a fresh one until discrete logarithms can be computed. Even one
 * would then give her answers to t - 1 liars, so she escrows only what her {@link Absences} excuse.
 * She picks those slots herself, at her commit.
 */
public final class EscrowRule implements MaskRule {
  private final World world;
  private final int member;
  private final Turns helpers;

  public EscrowRule(World world, int member) {
    this.world = world;
    this.member = member;
    helpers = new Turns(world.sizes().authorities(), world.random());
  }

  @Override
  public Gathering at(int sealer, Set<Integer> liars) {
    return new AtSealer(sealer, new Absences(world, member, helpers, liars));
  }

  private final class AtSealer implements Gathering {
    private final int sealer;
    private final Absences absences;

    /** Whose notes did not open here. The sealer may have spoiled them, so no other hears of it. */
    private final Set<Integer> failed = new HashSet<>();

    AtSealer(int sealer, Absences absences) {
      this.sealer = sealer;
      this.absences = absences;
    }

    @Override
    public Set<Integer> unwanted() {
      return failed;
    }

    @Override
    public void startAfresh() {
      absences.forgetWitnesses();
    }

    @Override
    public Next take(Ask ask, Answer.Masks masks) {
      absences.take(ask, masks);
      if (ask.question instanceof Ask.Open open) {
        Set<Integer> without = open.without();
        Set<Integer> fresh = masks.reports().keySet();
        failed.addAll(masks.unopened());
        if (!fresh.contains(sealer) || !Collections.disjoint(fresh, without)) {
          // The sealer has left out its own mask, or has brought one that she did not want.
          return new Next.Leave();
        }
        if (absences.lacking().size() > world.sizes().maxAbsent()) {
          // Each further open here wants fewer notes, so she makes at most h of them.
          boolean wantsFewer = !without.containsAll(failed) || !without.containsAll(masks.liars());
          return wantsFewer ? new Next.OpenAgain() : new Next.Leave();
        }
      }
      return absences.areAllExcused() ? new Next.Commit() : new Next.AskOthers(absences);
    }

    @Override
    public boolean isSealerNamed() {
      return absences.excuses(sealer);
    }
  }
}
