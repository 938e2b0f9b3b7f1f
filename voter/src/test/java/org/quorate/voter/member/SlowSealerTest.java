package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.Ticket;

/** B670 and B751: a sealer that is only slow must cost her neither a long gap nor her turn. */
final class SlowSealerTest {
  private final ScriptedWorld world = new ScriptedWorld();
  private final BallotMaker maker = world.maker(new Standing(), 0);
  private final List<Ask> steps = new ArrayList<>();
  private int seen;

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

  /** Liars hold her commit for ever. Every honest step takes 40 s, and all of them beat. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void herFirstHonestSessionIsSealedHoweverManyLiarsCameBefore(int liars) {
    maker.cast(new boolean[] {true});
    while (steps.size() <= liars) {
      starve(1);
    }
    Ask commit = steps.get(liars);
    starve(40);
    maker.answered(commit, new Answer.Committed());
    Ask respond = world.asks.getLast();
    assertEquals(commit.to, respond.to);
    starve(40);
    maker.answered(respond, new Answer.Sealed(new byte[] {7}));
    assertArrayEquals(new byte[] {7}, world.ballot);
    steps.removeAll(List.of(commit, respond));
    assertTrue(world.cancelled.containsAll(steps));
  }

  @Test
  void noSlowSessionOutlivesAChangeOfAnswers() {
    maker.review(new boolean[] {true});
    starve(20);
    assertTrue(steps.size() > 2, steps.size() + " sessions");
    maker.cast(new boolean[] {false});
    assertTrue(world.cancelled.containsAll(steps));
  }

  /** Servers greet her and give masks at once, and only beat on her steps. */
  private void starve(int seconds) {
    assertTrue(world.now() < 600_000, "she has stopped trying");
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      for (world.pass(100, maker); seen < world.asks.size(); world.pass(0, maker)) {
        Ask ask = world.asks.get(seen++);
        switch (ask.question) {
          case Ask.Hello _ ->
              maker.answered(
                  ask,
                  new Answer.Greeted(new Ticket(ask.to.number(), 0, new byte[0]), List.of(), true));
          case Ask.Open _ -> maker.answered(ask, ScriptedWorld.notes(1, 2, 3, 4, 5, 6, 7));
          default -> steps.add(ask);
        }
      }
      steps.forEach(step -> maker.beat(step, Beat.WORKING));
    }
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
