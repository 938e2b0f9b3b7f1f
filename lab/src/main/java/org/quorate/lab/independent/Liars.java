package org.quorate.lab.independent;

import static org.quorate.lab.independent.LiveElection.both;

import java.util.List;
import org.quorate.lab.drill.workload.Lie;

/** A scenario in which as many nodes lie as the promises allow. The lies are the drill's. */
final class Liars {
  /** What authorities 2, 4 and 6 and replicas 2 and 5 do, in turn. */
  private static final List<List<Lie>> ROUNDS =
      List.of(
          List.of(Lie.BAD_MASK, Lie.BAD_MASK, Lie.BAD_MASK, Lie.EQUIVOCATE, Lie.EQUIVOCATE),
          List.of(Lie.FALSE_SILENCE, Lie.FALSE_SILENCE, Lie.FALSE_SILENCE, Lie.CENSOR, Lie.ECHO),
          List.of(Lie.STALL, Lie.BAD_RELAY, Lie.BAD_RELAY, Lie.BAD_PARENT, Lie.SLOW_LEADER),
          List.of(Lie.BAD_RELAY, Lie.BAD_MASK, Lie.FALSE_SILENCE, Lie.EQUIVOCATE, Lie.WITHHOLD));

  private Liars() {}

  /** With 7 replicas. The last lies go on through the close, and each liar signs a wrong sum. */
  static void play(LiveElection e) throws Exception {
    List<Machine> openers = e.authorities(2, 4, 6);
    List<Machine> liars = both(openers, e.replicas(2, 5));
    e.recruit(liars);
    for (List<Lie> round : ROUNDS) {
      for (int i = 0; i < liars.size(); i++) {
        liars.get(i).lie(round.get(i), Lie.WRONG_SUM);
      }
      Thread.sleep(3000);
      e.awaitReceipts("among the lies " + round);
    }
    e.close();
    openers.forEach(liar -> e.seen.wrongOpeners.add(liar.number));
    Machine honest = e.replicas().getFirst();
    e.await(
        "every authority's opening is logged",
        () ->
            e.headPoller.log(honest).orElse(List.of()).stream()
                    .filter(LogReplay::isOpening)
                    .map(opening -> opening[2])
                    .distinct()
                    .count()
                == Scenario.AUTHORITIES);
  }
}
