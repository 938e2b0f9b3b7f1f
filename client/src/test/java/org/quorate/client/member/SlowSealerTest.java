package org.quorate.client.member;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.KnownBug;
import org.quorate.protocol.line.Ticket;

/** B670: leaving a sealer that is only slow must never cost her a long gap. */
final class SlowSealerTest {
  private final ScriptedWorld world = new ScriptedWorld();
  private final BallotMaker maker = world.maker(new Standing(), 0);

  @Test
  void withHerQuickTriesSpentSheStaysWhereSheIsGreeted() {
    maker.cast(new boolean[] {true});
    failTimes(6);
    greet(List.of(sealer()));
    assertInstanceOf(Ask.Open.class, world.asks.getLast().question);
  }

  @Test
  void sheStaysIfMoreAreNamedThanABallotCanGoWithout() {
    maker.cast(new boolean[] {true});
    int own = sealer();
    greet(List.of(own, own % 7 + 1, (own + 1) % 7 + 1, (own + 2) % 7 + 1));
    assertInstanceOf(Ask.Open.class, world.asks.getLast().question);
  }

  @Test
  @KnownBug(id = "B751", failsWith = "she has dropped her only session")
  void sheKeepsHerOnlySessionThoughItsCommitTakesNineSeconds() {
    maker.cast(new boolean[] {true});
    greet(List.of());
    world.answer(maker, ScriptedWorld.notes(1, 2, 3, 4, 5, 6, 7));
    Ask commit = world.asks.getLast();
    assertInstanceOf(Ask.Commit.class, commit.question);
    world.pass(7_000, maker);
    assertFalse(world.cancelled.contains(commit));
    world.pass(2_000, maker);
    assertFalse(world.cancelled.contains(commit), "she has dropped her only session");
  }

  private int sealer() {
    return world.asks.getLast().to.number();
  }

  private void greet(List<Integer> named) {
    world.answer(maker, new Answer.Greeted(new Ticket(sealer(), 0, new byte[0]), named));
  }

  /** Each failure is followed by her next hello. */
  private void failTimes(int times) {
    for (int i = 0; i < times; i++) {
      int asked = world.asks.size();
      world.answer(maker, new Answer.Failed());
      while (world.asks.size() == asked) {
        world.pass(10, maker);
      }
    }
  }
}
