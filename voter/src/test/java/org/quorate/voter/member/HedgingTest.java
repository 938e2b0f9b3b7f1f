package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.protocol.line.CastingLimits.BEAT_SLACK;
import static org.quorate.protocol.line.CastingLimits.PROBE_STALLED;
import static org.quorate.protocol.line.CastingLimits.PROOF_DUE;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.Ticket;

/** When a member turns to other servers at once, and when she must not. */
final class HedgingTest {
  private static final boolean[] YES = {true};
  private static final Ticket TICKET = new Ticket(1, 0, new byte[0]);
  private static final Answer GREETED = new Answer.Greeted(TICKET, List.of());
  private static final int ROUND_TRIP = ScriptedWorld.CARRIERS.roundTrip();

  private final ScriptedWorld world = new ScriptedWorld();
  private final BallotMaker maker = world.maker(new Standing(), 0);
  private final Posting posting = Posting.through(world, new Standing(), 0, ScriptedWorld.CARRIERS);
  private int seen;

  @Test
  void aMissedBeatSendsTheBoardOneMoreCopyAndWarmsTwoCarriers() {
    posting.wake();
    world.pass(ROUND_TRIP + BEAT_SLACK - 1, posting);
    assertAsked("Post");
    world.pass(1, posting);
    assertAsked("Post", "Hello", "Hello");
    posting.beat(world.asks.get(1), Beat.WORKING);
    greet(posting, 2, 3);
    world.pass(PROOF_DUE - 1, posting);
    assertAsked();
  }

  @Test
  void aBeatThatComesWhileSheDialsCallsTheHedgeOffAndLeavesHerAnother() {
    posting.wake();
    world.pass(3L * ROUND_TRIP, posting);
    posting.beat(world.asks.getFirst(), Beat.WORKING);
    assertAsked("Post", "Post", "Hello", "Hello");
    assertEquals(world.asks.subList(1, 4), world.cancelled);
    world.pass(PROOF_DUE, posting);
    assertAsked("Post", "Post", "Post");
  }

  @Test
  void aCarrierThatTheReservesOvertakeIsNotWaitedOut() {
    posting.wake();
    world.answer(posting, new Answer.Failed());
    world.pass(3L * ROUND_TRIP, posting);
    greet(posting, 3);
    world.pass(BEAT_SLACK - 1, posting);
    assertAsked("Post", "Post", "Hello", "Hello");
    world.pass(1, posting);
    assertAsked("Post");
    assertEquals(4, world.asks.getLast().to.number());
  }

  @Test
  void aPostThatIsHeldOnTheWordOfThreeGoesToAllCarriers() {
    holdPost(Set.of(1, 2, 3), PROOF_DUE);
    assertAsked("Post", "Post", "Post", "Post");
  }

  @Test
  void aBoardThatFourFindSlowGetsNoCopies() {
    holdPost(Set.of(2, 3, 4), PROBE_STALLED - 50);
    assertAsked("Post");
  }

  @Test
  void aSealerThatDiedWhileSheReadCostsHerOneMissedBeatAfterCast() {
    maker.wake();
    world.answer(maker, GREETED);
    maker.review(YES);
    world.pass(2L * BEAT_SLACK, maker);
    assertAsked("Hello", "Open");
    maker.cast(YES);
    assertAsked("Hello", "Hello", "Hello");
    assertEquals(4, world.asks.stream().map(ask -> ask.to).distinct().count());
    greet(maker, 3, 4);
    assertAsked("Open");
    assertEquals(world.asks.get(3).to, world.asks.getLast().to);
  }

  @Test
  void afterASlowStepSheAllowsHerPostsBeatTwiceAsLong() {
    var _ = world.open(maker);
    world.answer(maker, ScriptedWorld.notes(1, 2, 3, 4, 5, 6, 7));
    world.pass(250, maker);
    maker.landed(world.asks.getLast());
    world.answer(maker, new Answer.Committed());
    world.answer(maker, new Answer.Sealed(new byte[1]));
    assertEquals(500, ((Carriers) world.ends.getFirst()).beatsWithin());
  }

  @Test
  void untilSheIsGreetedSheTriesOneServerAtATime() {
    maker.cast(YES);
    world.pass(700, maker);
    assertAsked("Hello", "Hello", "Hello");
    assertEquals(List.of(world.asks.get(1)), world.cancelled);
  }

  @Test
  void inACrowdSheTriesOneServerAtATime() {
    maker.wake();
    world.answer(maker, new Answer.Greeted(TICKET, List.of(), true));
    maker.cast(YES);
    world.pass(1_000, maker);
    assertAsked("Hello", "Open", "Hello");
  }

  @Test
  void sheLeavesThreeUnprovenLinesAndBelievesTheFourth() {
    maker.review(YES);
    for (int sealers = 1; sealers <= 4; sealers++) {
      world.answer(maker, GREETED);
      assertAsked("Hello", "Open");
      maker.beat(world.asks.getLast(), new Beat(Beat.Cause.CROWD, 600_000));
      world.pass(PROOF_DUE, maker);
    }
    assertAsked();
  }

  @Test
  void beingSentAwayNeedsProofToo() {
    var _ = world.open(maker);
    world.answer(maker, new Answer.ComeBack(new Beat(Beat.Cause.CROWD, 60_000, 29_000)));
    world.pass(PROOF_DUE, maker);
    assertAsked("Hello", "Open", "Hello", "Hello", "Hello");
  }

  @Test
  void aSealerThatCannotCallOutIsLeftAtItsFirstBeat() {
    var _ = world.open(maker);
    maker.beat(world.asks.getLast(), new Beat(Beat.Cause.AUTHORITIES, Beat.NOT_MOVING));
    assertAsked("Hello", "Open", "Hello", "Hello", "Hello");
  }

  @Test
  void pressingCastInAProvenLineRenewsHerOpenThereOnce() {
    reviewInLine(3_000);
    maker.cast(YES);
    assertAsked();
    world.proveLine(maker);
    assertAsked("Open");
    assertEquals(world.asks.get(1).to, world.asks.get(2).to);
    assertEquals(new Ask.Open(2, Set.of(), TICKET, false), world.asks.get(2).question);
    world.pass(0, maker);
    world.proveLine(maker);
    maker.beat(world.asks.get(2), new Beat(Beat.Cause.CROWD, 3_000));
    assertAsked();
  }

  @Test
  void pressingCastNearHerTurnKeepsHerOpen() {
    reviewInLine(100);
    world.proveLine(maker);
    maker.cast(YES);
    assertAsked();
  }

  @Test
  void aReaderWaitsForASlowHandshakeUntilSheReviews() {
    maker.wake();
    world.pass(1_900, maker);
    assertAsked("Hello");
    maker.review(YES);
    assertAsked("Hello");
  }

  @Test
  void aReaderWhoComesJustBeforeTheDeadlineTriesFourSealersInTime() {
    world.votingEnds = 1_000;
    maker.wake();
    world.pass(999, maker);
    assertAsked("Hello", "Hello", "Hello", "Hello");
  }

  private void reviewInLine(int quote) {
    maker.review(YES);
    world.answer(maker, GREETED);
    maker.beat(world.asks.getLast(), new Beat(Beat.Cause.CROWD, quote));
    assertAsked("Hello", "Open");
  }

  private void holdPost(Set<Integer> vouching, int time) {
    posting.wake();
    world.pass(0, posting);
    posting.vouched(world.asks.getFirst(), vouching);
    while (world.now() < time) {
      posting.beat(world.asks.getFirst(), Beat.WORKING);
      world.pass(50, posting);
    }
  }

  private void greet(Errand<?> errand, int... asks) {
    world.pass(0, errand);
    for (int ask : asks) {
      errand.landed(world.asks.get(ask));
      errand.answered(world.asks.get(ask), GREETED);
    }
  }

  /** What she has asked since the last call. */
  private void assertAsked(String... kinds) {
    assertEquals(
        List.of(kinds),
        world.asks.stream()
            .skip(seen)
            .map(ask -> ask.question.getClass().getSimpleName())
            .toList());
    seen = world.asks.size();
  }
}
