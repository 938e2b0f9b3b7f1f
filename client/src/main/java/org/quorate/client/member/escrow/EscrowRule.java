package org.quorate.client.member.escrow;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.quorate.client.member.Answer;
import org.quorate.client.member.Ask;
import org.quorate.client.member.MaskRule;
import org.quorate.client.member.World;

/**
 * She commits with whatever good notes her sealer has brought, if they are enough. An escrow slot
 * is as secret as a fresh one, so she needs nobody's word that an authority is absent.
 */
public final class EscrowRule implements MaskRule {
  private final World.Sizes sizes;

  public EscrowRule(World.Sizes sizes) {
    this.sizes = sizes;
  }

  @Override
  public Gathering at(int sealer, Set<Integer> liars) {
    return new AtSealer(sealer);
  }

  private final class AtSealer implements Gathering {
    private final int sealer;

    /** Whose notes did not open here. The sealer may have spoiled them, so no other hears of it. */
    private final Set<Integer> failed = new HashSet<>();

    private boolean sealerNamed;

    AtSealer(int sealer) {
      this.sealer = sealer;
    }

    @Override
    public Set<Integer> unwanted() {
      return failed;
    }

    @Override
    public void startAfresh() {}

    @Override
    public Next take(Ask ask, Answer.Masks masks) {
      Set<Integer> without = ((Ask.Open) ask.question).without();
      Set<Integer> fresh = masks.reports().keySet();
      failed.addAll(masks.unopened());
      sealerNamed =
          masks.reports().values().stream().filter(named -> named.contains(sealer)).count()
              >= sizes.threshold();
      if (!fresh.contains(sealer) || !Collections.disjoint(fresh, without)) {
        // The sealer has left out its own mask, or has brought one that she did not want.
        return new Next.Leave();
      }
      if (fresh.size() >= sizes.authorities() - sizes.maxAbsent()) {
        return new Next.Commit();
      }
      // Each further open here wants fewer notes, so she makes at most h of them.
      boolean wantsFewer = !without.containsAll(failed) || !without.containsAll(masks.liars());
      return wantsFewer ? new Next.OpenAgain() : new Next.Leave();
    }

    @Override
    public boolean isSealerNamed() {
      return sealerNamed;
    }
  }
}
