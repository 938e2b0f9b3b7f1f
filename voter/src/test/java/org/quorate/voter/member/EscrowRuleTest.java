package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;

/** A member's decisions about masks in an election of version 3. She has sent her first open. */
final class EscrowRuleTest {
  private final ScriptedWorld world = new ScriptedWorld();
  private final BallotMaker maker = world.maker(new Standing(), 0);
  private final int sealer = world.open(maker);

  @Test
  void sheKeepsASessionOfFiveGoodNotesAndAsksAHelperForTheRest() {
    deliver(Set.of(), Set.of(other(4)), sealer, other(1), other(2), other(3), other(5));
    world.pass(CastingLimits.LEAST_PATIENCE, maker);
    assertEquals(new Ask.Fetch(1, Set.of(other(4), other(6))), latest());
  }

  @Test
  void withTooFewSheOpensAgainThereWithoutTheFailedNotes() {
    deliver(Set.of(other(1)), Set.of(other(2)), sealer, other(3), other(4));
    Ask.Open again = assertInstanceOf(Ask.Open.class, latest());
    assertEquals(2, again.session());
    assertEquals(Set.of(other(1), other(2)), again.without());
    assertEquals(sealer, world.asks.getLast().to.number());
  }

  @Test
  void onceFourHaveFailedSheLeavesAndOnlyTheProvenLieFollowsHer() {
    deliver(Set.of(other(1)), Set.of(other(2), other(3)), sealer);
    deliver(Set.of(), Set.of(other(4)), sealer, other(5), other(6));
    assertEquals(Set.of(other(1)), openAtNextSealer().without());
  }

  @Test
  void sheLeavesASealerThatBringsTooFewAndNoneThatFailed() {
    deliver(Set.of(), Set.of(), sealer, other(1), other(2));
    assertEquals(Set.of(), openAtNextSealer().without());
  }

  @Test
  void sheLeavesASealerWhoseOwnNoteIsMissing() {
    deliver(Set.of(), Set.of(), other(1), other(2), other(3), other(4), other(5));
    assertEquals(Set.of(), openAtNextSealer().without());
  }

  /** Otherwise a sealer could make her commit on a liar's mask for ever. */
  @Test
  void sheLeavesASealerThatBringsAProvenLiarsNoteAgain() {
    deliver(Set.of(), Set.of(), 1, 2, 3, 4, 5, 6, 7);
    world.answer(maker, new Answer.WrongMasks(Set.of(other(1))));
    assertEquals(2, assertInstanceOf(Ask.Open.class, latest()).session());
    deliver(Set.of(), Set.of(), sealer, other(1), other(2), other(3), other(4));
    assertEquals(Set.of(other(1)), openAtNextSealer().without());
  }

  @Test
  void whenEveryHelperHasFailedSheGoesToASealerWhoseMaskSheHad() {
    deliver(Set.of(), Set.of(), sealer, other(1), other(2), other(3));
    world.pass(60_000, maker);
    List<Ask> later = world.asks.subList(2, world.asks.size());
    List<Ask> fetches = later.stream().takeWhile(ask -> ask.question instanceof Ask.Fetch).toList();
    assertEquals(
        IntStream.rangeClosed(1, 6).map(this::other).sorted().boxed().toList(),
        fetches.stream().map(ask -> ask.to.number()).sorted().toList());
    Ask next = later.get(fetches.size());
    assertInstanceOf(Ask.Hello.class, next.question);
    assertTrue(Set.of(sealer, other(1), other(2), other(3)).contains(next.to.number()));
  }

  @Test
  void runningOutOfHelpersCostsHerNoTry() {
    deliver(Set.of(), Set.of(), sealer, other(1), other(2), other(3));
    long longest = 0;
    long askedAt = 0;
    for (int asked = world.asks.size(); !(latest() instanceof Ask.Hello); world.pass(100, maker)) {
      assertTrue(world.now() < 600_000, () -> "she is still at " + latest());
      if (world.asks.size() > asked) {
        asked = world.asks.size();
        askedAt = world.now();
      }
      longest = Math.max(longest, world.now() - askedAt);
    }
    assertTrue(world.asks.stream().anyMatch(ask -> ask.question instanceof Ask.Fetch));
    assertTrue(longest <= CastingLimits.LONGEST_CONNECTION_GAP, longest + " ms with no try");
  }

  private Ask.Open openAtNextSealer() {
    assertFalse(latest() instanceof Ask.Commit, "she has committed");
    world.pass(CastingLimits.LEAST_PATIENCE, maker);
    assertInstanceOf(Ask.Hello.class, latest());
    assertNotEquals(sealer, world.asks.getLast().to.number());
    world.answer(maker, new Answer.Greeted(new Ticket(sealer, 0, new byte[0]), List.of()));
    return assertInstanceOf(Ask.Open.class, latest());
  }

  private void deliver(Set<Integer> liars, Set<Integer> unopened, int... good) {
    world.answer(
        maker, new Answer.Masks(ScriptedWorld.notes(good).reports(), liars, unopened, Set.of()));
  }

  private int other(int nth) {
    return (sealer + nth - 1) % 7 + 1;
  }

  private Ask.Question latest() {
    return world.asks.getLast().question;
  }
}
