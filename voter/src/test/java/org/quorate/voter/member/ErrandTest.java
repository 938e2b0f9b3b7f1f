package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;

final class ErrandTest {
  /** In ten minutes: six as her gaps grow, and then one every 9 s at most. */
  private static final int MOST_TRIES = 73;

  private static final boolean[] YES = {true};
  private static final Answer COME_BACK = new Answer.ComeBack(new Beat(Beat.Cause.CROWD, 9_000, 1));
  private static final Answer GREETED =
      new Answer.Greeted(new Ticket(1, 0, new byte[0]), List.of());

  private final ScriptedWorld world = new ScriptedWorld();
  private final Standing standing = new Standing();
  private final BallotMaker maker = world.maker(standing, 0);

  @Test
  void reloadsBuyNoConnections() {
    for (int second = 0; second < 600; second++) {
      BallotMaker reloaded = world.maker(standing, 0);
      reloaded.cast(YES);
      world.pass(1_000, reloaded);
      reloaded.end();
    }
    assertTrue(
        world.asks.size() > 50 && world.asks.size() <= MOST_TRIES, "asks: " + world.asks.size());
  }

  @Test
  void beingCalledBackBuysNoTriesAndOnlyAFewReturns() {
    var _ = world.open(maker);
    for (int answered = 1; world.now() < 600_000; world.pass(100, maker)) {
      for (; answered < world.asks.size(); answered++) {
        Ask ask = world.asks.get(answered);
        maker.answered(ask, ask.question instanceof Ask.Hello ? GREETED : COME_BACK);
      }
    }
    long sealers = world.asks.stream().map(ask -> ask.to).distinct().count();
    assertEquals(7, sealers, "she goes on probing");
    long tries = world.asks.stream().filter(ask -> ask.question instanceof Ask.Hello).count();
    assertTrue(tries <= MOST_TRIES, "tries: " + tries);
    // The open that follows a hello is on the same connection, and is no return.
    long returns = world.asks.size() - 2 * tries;
    // Every server calls her back as soon as it may, which only a liar does for long.
    assertTrue(tries + returns <= 200, "connections: " + (tries + returns));
    assertTrue(returns <= 150, "returns: " + returns);
  }

  @Test
  void inHerFirstTwoMinutesSheTriesFourAuthoritiesInAnyMinuteThoughSheReloads() {
    List<Integer> countAt = new ArrayList<>();
    for (int second = 0; second < 120; second++) {
      countAt.add(world.asks.size());
      BallotMaker reloaded = world.maker(standing, 0);
      reloaded.cast(YES);
      world.pass(1_000, reloaded);
      reloaded.end();
    }
    for (int second = 60; second < 120; second++) {
      var minute = world.asks.subList(countAt.get(second - 60), countAt.get(second));
      assertTrue(minute.size() >= 4, "tries in the minute to " + second + ": " + minute.size());
    }
    assertEquals(7, world.asks.stream().limit(7).map(ask -> ask.to).distinct().count());
  }

  @Test
  void replicasWordsOfTheCloseOutlastAReload() {
    for (int replica = 1; replica <= 4; replica++) {
      assertEquals(List.of(), world.ends);
      Posting reloaded = Posting.direct(world, standing, 0, replica);
      reloaded.wake();
      world.answer(reloaded, new Answer.Refused(new Verdict.Closed(1)));
      reloaded.end();
      world.pass(2L * CastingLimits.LONGEST_CONNECTION_GAP, reloaded);
    }
    assertEquals(List.of(new Verdict.Closed(1)), world.ends);
  }

  @Test
  void noServerCanCallHerBackAtOnce() {
    var _ = world.open(maker);
    world.proveLine(maker);
    world.answer(maker, COME_BACK);
    world.pass(CastingLimits.SHORTEST_ABSENCE - 1, maker);
    assertEquals(2, world.asks.size());
    world.pass(1, maker);
    assertEquals(world.asks.get(1).question, world.asks.get(2).question);
  }

  /** She greets others meanwhile, and they are silent. */
  @Test
  void norCanOneThatHasNotProvedItsLine() {
    var _ = world.open(maker);
    Peer sealer = world.asks.getLast().to;
    world.answer(maker, COME_BACK);
    world.pass(CastingLimits.SHORTEST_ABSENCE - 1, maker);
    assertEquals(2, world.asks.stream().filter(ask -> ask.to.equals(sealer)).count());
    world.pass(1, maker);
    assertEquals(3, world.asks.stream().filter(ask -> ask.to.equals(sealer)).count());
  }

  @Test
  void aPostIsNeverToldToComeBack() {
    Posting posting = Posting.through(world, standing, 0, ScriptedWorld.CARRIERS);
    posting.wake();
    world.answer(posting, COME_BACK);
    assertEquals(List.of(1, 2, 3, 4), world.asks.stream().map(ask -> ask.to.number()).toList());
  }

  @Test
  void afterALongWaitSheIsSlowerToDoubt() {
    var _ = world.open(maker);
    world.proveLine(maker);
    for (int beat = 0; beat < 8; beat++) {
      maker.beat(world.asks.getLast(), new Beat(Beat.Cause.CROWD, 9_000));
      world.pass(400, maker);
    }
    long waited = world.now();
    world.answer(maker, ScriptedWorld.notes(1, 2, 3, 4, 5, 6, 7));
    world.pass(waited / 4 - 1, maker);
    assertInstanceOf(Ask.Commit.class, latest());
    world.pass(1, maker);
    assertInstanceOf(Ask.Hello.class, latest());
  }

  @Test
  void thatSheHasNotVotedTakesFourReplicas() {
    Posting lookUp = Posting.lookUp(world, standing, 0, 1);
    lookUp.wake();
    for (int replicas = 0; replicas < 4; replicas++) {
      assertEquals(List.of(), world.ends);
      world.answer(lookUp, new Answer.NoBallot());
    }
    assertEquals(List.of(new Answer.NoBallot()), world.ends);
    assertEquals(4, world.asks.stream().map(ask -> ask.to).distinct().count());
  }

  @ParameterizedTest
  @CsvSource({"0, 400000", "400000, 700000", ", 700000"})
  void afterALongOutageSheStillTriesFourNodesInTheLastFortyEightSeconds(
      @Nullable Long ticket, long votingEnds) {
    world.grace = 300_000;
    world.votingEnds = votingEnds;
    if (ticket != null) {
      var _ = standing.offer(new Ticket(1, ticket, new byte[0]));
    }
    maker.cast(YES);
    world.pass(352_000, maker);
    int before = world.asks.size();
    world.pass(47_999, maker);
    assertTrue(world.asks.size() - before >= 4, world.asks.size() - before + " tries");
  }

  @Test
  void aLongWaitDoesNotKeepHerBallotFromFourReplicas() {
    maker.cast(YES);
    world.pass(240_000, maker);
    for (int asked = world.asks.size();
        world.asks.size() == asked || !(latest() instanceof Ask.Hello); ) {
      world.pass(100, maker);
    }
    world.answer(maker, new Answer.Greeted(new Ticket(1, 0, new byte[0]), List.of()));
    world.answer(maker, ScriptedWorld.notes(1, 2, 3, 4, 5, 6, 7));
    world.answer(maker, new Answer.Committed());
    world.answer(maker, new Answer.Sealed(new byte[1]));
    Posting posting = Posting.through(world, standing, 0, (Carriers) world.ends.getFirst());
    int before = world.asks.size();
    posting.wake();
    world.pass(13_000, posting);
    long replicas = world.asks.stream().skip(before).filter(ask -> !ask.to.isAuthority()).count();
    assertTrue(replicas >= 4, replicas + " posts");
  }

  @Test
  void howeverLongSheHasWaitedSheTriesNineNodesInAnyTwoMinutes() {
    maker.cast(YES);
    List<Integer> countAt = new ArrayList<>();
    for (int second = 0; second < 1_200; second++) {
      countAt.add(world.asks.size());
      world.pass(1_000, maker);
      assertTrue(second < 119 || world.asks.size() - countAt.get(second - 119) >= 9, second + " s");
    }
  }

  @Test
  void oneTryAfterALongWaitGathersTheReplicasWordOfTheClose() {
    Posting posting = Posting.direct(world, standing, 0, 1);
    posting.wake();
    world.pass(300_000, posting);
    for (int asked = world.asks.size();
        world.asks.size() == asked || world.asks.getLast().to.isAuthority(); ) {
      world.pass(100, posting);
    }
    for (int replicas = 0; replicas < 4; replicas++) {
      world.answer(posting, new Answer.Refused(new Verdict.Closed(9)));
    }
    assertEquals(List.of(new Verdict.Closed(9)), world.ends);
  }

  @Test
  void reloadsDoNotSendHerBackToASilentReplica() {
    for (int second = 0; world.asks.size() < 10; second++) {
      Posting reloaded = Posting.direct(world, standing, 0, 1 + second % 2);
      reloaded.wake();
      world.pass(1_000, reloaded);
      reloaded.end();
    }
    assertEquals(10, world.asks.stream().limit(10).map(ask -> ask.to).distinct().count());
  }

  @ParameterizedTest
  @CsvSource({"EARLY, AUTHORITIES_SAY_EARLY", "LATE, AUTHORITIES_SAY_CLOSED"})
  void thatSheIsOutOfHoursTakesFourSealers(Beat.Cause cause, Observer.Delay delay) {
    var _ = world.open(maker);
    for (int sealers = 1; sealers <= 4; sealers++) {
      assertEquals(List.of(), world.told);
      Ask held = world.asks.getLast();
      while (world.asks.getLast().equals(held)) {
        maker.beat(held, new Beat(cause, Beat.NOT_MOVING));
        world.pass(100, maker);
      }
      world.answer(maker, GREETED);
    }
    assertEquals(Set.of(delay), Set.copyOf(world.told));
  }

  /** Her own clock agrees with the tickets, but it may be wrong. */
  @ParameterizedTest
  @CsvSource({"1, 9", "0, 0"})
  void aReaderWhoseTicketIsOutOfHoursAsksFourSealers(long opens, long deadline) {
    world.opens = opens;
    world.votingEnds = deadline;
    maker.wake();
    for (int sealers = 1; sealers <= 4; sealers++) {
      assertEquals(List.of(), world.told);
      assertEquals(sealers, world.asks.stream().map(ask -> ask.to).distinct().count());
      world.answer(maker, GREETED);
    }
    assertEquals(opens > 0, world.told.contains(Observer.Delay.AUTHORITIES_SAY_EARLY));
    world.pass(60_000, maker);
    assertEquals(4, world.asks.size());
  }

  private Ask.Question latest() {
    return world.asks.getLast().question;
  }
}
