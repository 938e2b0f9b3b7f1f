package org.quorate.client.member.escrow;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.quorate.client.member.Answer;
import org.quorate.client.member.Ask;
import org.quorate.client.member.MaskRule;
import org.quorate.client.member.World;

/**
 * She commits with whatever good notes her sealer has brought, if they are enough. An escrow slot
 * is as secret as a fresh one until discrete logarithms can be computed. A sealer could then read a
 * ballot with t - 1 of them, by its own share. So for that many she needs a second authority's
 * word: in its note, or as her next sealer.
 */
public final class EscrowRule implements MaskRule {
  private final World.Sizes sizes;

  /** The first sealer whose word stood alone, or 0. */
  private int doubted;

  public EscrowRule(World.Sizes sizes) {
    this.sizes = sizes;
  }

  @Override
  public Gathering at(int sealer, Set<Integer> liars) {
    return new AtSealer(sealer, liars);
  }

  private final class AtSealer implements Gathering {
    private final int sealer;
    private final Set<Integer> liars;

    /** Whose notes did not open here. The sealer may have spoiled them, so no other hears of it. */
    private final Set<Integer> failed = new HashSet<>();

    private boolean sealerNamed;

    AtSealer(int sealer, Set<Integer> liars) {
      this.liars = liars;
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
        return withEnough(masks.reports());
      }
      // Each further open here wants fewer notes, so she makes at most h of them.
      boolean wantsFewer = !without.containsAll(failed) || !without.containsAll(masks.liars());
      return wantsFewer ? new Next.OpenAgain() : new Next.Leave();
    }

    private Next withEnough(Map<Integer, List<Integer>> reports) {
      List<Integer> absent =
          IntStream.rangeClosed(1, sizes.authorities())
              .filter(j -> !reports.containsKey(j))
              .boxed()
              .toList();
      Set<Integer> confirmed = new HashSet<>(liars);
      reports.forEach((author, named) -> confirmed.addAll(author == sealer ? List.of() : named));
      if (absent.size() < sizes.threshold() - 1 || confirmed.containsAll(absent)) {
        return new Next.Commit();
      }
      if (doubted == 0) {
        doubted = sealer;
        return new Next.Doubt(absent);
      }
      return doubted == sealer ? new Next.Leave() : new Next.Commit();
    }

    @Override
    public boolean isSealerNamed() {
      return sealerNamed;
    }
  }
}
