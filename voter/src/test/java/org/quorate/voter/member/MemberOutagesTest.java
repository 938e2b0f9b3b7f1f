package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.KnownBug;
import org.quorate.base.testing.Outage;
import org.quorate.base.testing.Outage.State;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;

/** B950: whichever processes are down, a member soon finds one that runs. All times are virtual. */
final class MemberOutagesTest {

  @Test
  void sheHasABallotSealed() {
    forEachOutage(true, MemberOutagesTest::casting);
  }

  @Test
  void herSavedBallotReachesTheBoardThoughNoAuthorityAnswers() {
    forEachOutage(false, (world, member) -> Posting.direct(world, new Standing(), member, 1));
  }

  @Test
  void enoughReplicasSayThatSheHasNotVoted() {
    forEachOutage(false, (world, member) -> Posting.lookUp(world, new Standing(), member, 1));
  }

  @Test
  void aServerThatGreetsHerInTimeCostsItsSiblingsNothing() {
    ScriptedWorld world = new ScriptedWorld();
    world.servers = 64;
    BallotMaker maker = world.maker(new Standing(), 0);
    maker.wake();
    world.pass(900, maker);
    world.answer(maker, answerTo(world.asks.getLast()));
    world.pass(60_000, maker);
    assertEquals(1, world.asks.size());
  }

  @Test
  void amongManySilentServersSheHasFewCallsOpen() {
    ScriptedWorld world = new ScriptedWorld();
    world.servers = 64;
    BallotMaker maker = casting(world, 0);
    for (int step = 0; step < 600; step++) {
      world.pass(100, maker);
      assertTrue(world.asks.size() - world.cancelled.size() <= 2 + BallotMaker.MOST_CALLS);
    }
  }

  @Test
  @KnownBug(id = "B1062", failsWith = "to reach a fourth")
  void afterALongOutageThreeDeadAuthoritiesCostHerOneGapAtMost() {
    ScriptedWorld world = new ScriptedWorld();
    BallotMaker maker = casting(world, 0);
    world.pass(120_000, maker);
    int before = world.asks.size();
    world.pass(2L * CastingLimits.LONGEST_CONNECTION_GAP, maker);
    long tried = world.asks.stream().skip(before).filter(ask -> ask.to.isAuthority()).count();
    assertTrue(tried >= 4, "two gaps were too few to reach a fourth authority: " + tried);
  }

  /** Every replica holds her post, so she never searches. */
  @Test
  void reloadsWhileSheWaitsForHerReceiptDoNotHastenHerTries() {
    ScriptedWorld world = new ScriptedWorld();
    Standing standing = new Standing();
    while (world.now() < 600_000) {
      Posting posting = Posting.direct(world, standing, 0, 1);
      posting.wake();
      for (long end = world.now() + 15_000; world.now() < end; ) {
        world.pass(100, posting);
        posting.beat(world.asks.getLast(), new Beat(Beat.Cause.BOARD, Beat.NOT_MOVING));
      }
      posting.end();
    }
    // Her eighth and later tries are at least seven eighths of the longest gap apart.
    int most = 7 + 600_000 / (CastingLimits.LONGEST_CONNECTION_GAP / 8 * 7);
    assertTrue(world.asks.size() <= most, world.asks.size() + " tries");
  }

  private static BallotMaker casting(ScriptedWorld world, int member) {
    BallotMaker maker = world.maker(new Standing(), member);
    maker.cast(new boolean[] {true});
    return maker;
  }

  /** Three organisations of one kind are gone, and all of the other kind are silent. */
  private static void forEachOutage(
      boolean ofAuthorities, BiFunction<ScriptedWorld, Integer, Errand<?>> begin) {

    int organisations = ofAuthorities ? 7 : 10;
    for (Outage outage : Outage.all(organisations, 3)) {
      for (int member = 0; member < organisations; member++) {
        ScriptedWorld world = new ScriptedWorld();
        world.servers = outage.processes();
        world.workers = outage.processes();
        Errand<?> errand = begin.apply(world, member);
        errand.wake();
        Map<Ask, Long> sentAt = new LinkedHashMap<>();
        int limit = outage.processes() <= 3 ? 10_000 : 20_000;
        for (int seen = 0; world.ends.isEmpty(); world.pass(20, errand)) {
          assertTrue(world.now() < limit, () -> "she is still waiting, in " + outage);
          for (; seen < world.asks.size(); seen++) {
            sentAt.put(world.asks.get(seen), world.now());
          }
          for (Ask ask : List.copyOf(sentAt.keySet())) {
            Peer to = ask.to;
            State state =
                to.isAuthority() == ofAuthorities
                    ? outage.of(1 + (to.number() + member) % organisations, to.index())
                    : State.SILENT;
            if (world.cancelled.contains(ask)) {
              sentAt.remove(ask);
            } else if (world.now() - sentAt.getOrDefault(ask, 0L) >= state.takes) {
              sentAt.remove(ask);
              errand.answered(ask, state.answers() ? answerTo(ask) : new Answer.Failed());
            }
          }
        }
      }
    }
  }

  private static Answer answerTo(Ask ask) {
    return switch (ask.question) {
      case Ask.Hello _ ->
          new Answer.Greeted(new Ticket(ask.to.number(), 0, new byte[0]), List.of());
      case Ask.Open _, Ask.Fetch _ -> ScriptedWorld.notes(1, 2, 3, 4, 5, 6, 7);
      case Ask.Commit _ -> new Answer.Committed();
      case Ask.Respond _ -> new Answer.Sealed(new byte[1]);
      case Ask.Post _ -> new Answer.Settled(new Verdict.Receipt(1, new byte[0], new byte[0]));
      case Ask.LookUp _ -> new Answer.NoBallot();
    };
  }
}
