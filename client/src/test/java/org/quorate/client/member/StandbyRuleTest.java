package org.quorate.client.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.client.member.standby.StandbyRule;
import org.quorate.protocol.line.CastingLimits;

/** A member's decisions about masks in an election of version 1 or 2. */
final class StandbyRuleTest {
  private final ScriptedWorld world = new ScriptedWorld();
  private final BallotMaker maker =
      new BallotMaker(world, new Standing(), 0, List.of(), new StandbyRule(world, 0));

  @Test
  void sheCommitsWithAStandbySlotOnlyIfFourNotesNameIt() {
    int absent = world.open(maker) % 7 + 1;
    world.answer(maker, masks(absent, 4, Set.of(absent)));
    assertInstanceOf(Ask.Commit.class, latest());
  }

  /** Only a server that is up can hold her until they return, or tell her of the close. */
  @Test
  void whenEveryHelperHasFailedSheGoesToASealerWhoseMaskSheHad() {
    int sealer = world.open(maker);
    Set<Integer> up = Set.of(sealer, sealer % 7 + 1, (sealer + 1) % 7 + 1);
    List<Integer> down = IntStream.rangeClosed(1, 7).filter(j -> !up.contains(j)).boxed().toList();
    Map<Integer, List<Integer>> notes = new HashMap<>();
    up.forEach(j -> notes.put(j, down));
    world.answer(maker, new Answer.Masks(notes, Set.of(), Set.of(), Set.of()));
    world.pass(60_000, maker);
    List<Ask> later = world.asks.subList(2, world.asks.size());
    assertEquals(down, later.stream().limit(4).map(ask -> ask.to.number()).sorted().toList());
    assertInstanceOf(Ask.Hello.class, later.get(4).question);
    assertTrue(up.contains(later.get(4).to.number()));
  }

  @Test
  void withFewerSheAsksAnotherAuthorityForTheMask() {
    int sealer = world.open(maker);
    int absent = sealer % 7 + 1;
    world.answer(maker, masks(absent, 0, Set.of(absent)));
    world.pass(CastingLimits.LEAST_PATIENCE, maker);
    assertEquals(new Ask.Fetch(1, Set.of(absent)), latest());
    assertNotEquals(sealer, world.asks.getLast().to.number());
  }

  @Test
  void aSlotThatWasNotFixedBeforeHerMasksNeedsANewSession() {
    int absent = world.open(maker) % 7 + 1;
    world.answer(maker, masks(absent, 4, Set.of()));
    Ask.Open again = assertInstanceOf(Ask.Open.class, latest());
    assertEquals(2, again.session());
    assertEquals(Set.of(absent), again.without());
  }

  @Test
  void sheLeavesASealerThatFixesASlotWhoseMaskSheHas() {
    int sealer = world.open(maker);
    world.answer(maker, masks(0, 0, Set.of(sealer % 7 + 1)));
    world.pass(CastingLimits.LEAST_PATIENCE, maker);
    assertInstanceOf(Ask.Hello.class, latest());
  }

  @Test
  void runningOutOfHelpersCostsHerNoTry() {
    int absent = world.open(maker) % 7 + 1;
    world.answer(maker, masks(absent, 0, Set.of()));
    long longest = 0;
    long askedAt = 0;
    for (int asked = world.asks.size(); !(latest() instanceof Ask.Hello); world.pass(100, maker)) {
      if (world.asks.size() > asked) {
        asked = world.asks.size();
        askedAt = world.now();
      }
      longest = Math.max(longest, world.now() - askedAt);
    }
    assertTrue(longest <= CastingLimits.LONGEST_CONNECTION_GAP, longest + " ms with no try");
  }

  /** Three are gone for good. She needs a helper in one session after another. */
  @Test
  void sheAsksNoDeadHelperWhileALiveOneIsLeft() {
    MaskRule rule = new StandbyRule(world, 0);
    Map<Integer, List<Integer>> notes = new HashMap<>();
    List.of(4, 5, 6).forEach(j -> notes.put(j, List.of()));
    Ask open = new Ask(Peer.server(4, 0), new Ask.Open(1, Set.of(), null, false));
    for (int session = 1; session <= 7; session++) {
      var next =
          rule.at(4, Set.of()).take(open, new Answer.Masks(notes, Set.of(), Set.of(), Set.of()));
      var help = assertInstanceOf(MaskRule.Next.AskOthers.class, next).absences().nextHelp(session);
      assertTrue(Set.of(5, 6).contains(Objects.requireNonNull(help).helper().number()), "" + help);
    }
  }

  /** Every note but one. So many of them name that one. */
  private static Answer masks(int absent, int naming, Set<Integer> standby) {
    Map<Integer, List<Integer>> reports = new HashMap<>();
    for (int j = 1; j <= 7; j++) {
      if (j != absent) {
        reports.put(j, reports.size() < naming ? List.of(absent) : List.of());
      }
    }
    return new Answer.Masks(reports, Set.of(), Set.of(), standby);
  }

  private Ask.Question latest() {
    return world.asks.getLast().question;
  }
}
