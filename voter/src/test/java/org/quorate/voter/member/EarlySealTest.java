package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.line.Ticket;

/** A ballot that is sealed at her review leaves the errand only at Cast, with her last answers. */
final class EarlySealTest {
  private static final boolean[] YES = {true};
  private static final boolean[] NO = {false};
  private static final byte[] FIRST = {1};
  private static final byte[] SECOND = {2};

  private final ScriptedWorld world = new ScriptedWorld();
  private final BallotMaker maker = world.maker(new Standing(), 0);

  @Test
  void itWaitsForCastHoweverLongSheReviews() {
    reviewUntilRespond();
    world.answer(maker, new Answer.Sealed(FIRST));
    int asks = world.asks.size();
    world.pass(3_600_000, maker);
    assertEquals(List.of(), world.ends);
    maker.cast(YES.clone());
    assertMadeOnly(FIRST);
    assertEquals(asks, world.asks.size());
  }

  @Test
  void itIsDroppedIfSheCastsOtherAnswers() {
    reviewUntilRespond();
    world.answer(maker, new Answer.Sealed(FIRST));
    maker.cast(NO);
    sealAgain();
  }

  @Test
  void aSealThatArrivesAfterSheCastOtherAnswersIsIgnored() {
    reviewUntilRespond();
    Ask respond = world.asks.getLast();
    maker.cast(NO);
    maker.answered(respond, new Answer.Sealed(FIRST));
    sealAgain();
  }

  private void sealAgain() {
    assertEquals(List.of(), world.ends);
    goOnToRespond(NO);
    world.answer(maker, new Answer.Sealed(SECOND));
    assertMadeOnly(SECOND);
  }

  private void reviewUntilRespond() {
    maker.review(YES);
    world.answer(maker, new Answer.Greeted(new Ticket(1, 0, new byte[0]), List.of()));
    goOnToRespond(YES);
  }

  private void goOnToRespond(boolean[] answers) {
    assertInstanceOf(Ask.Open.class, world.asks.getLast().question);
    Map<Integer, List<Integer>> notes = new HashMap<>();
    IntStream.rangeClosed(1, 7).forEach(j -> notes.put(j, List.of()));
    world.answer(maker, new Answer.Masks(notes, Set.of(), Set.of(), Set.of()));
    assertArrayEquals(
        answers, assertInstanceOf(Ask.Commit.class, world.asks.getLast().question).answers());
    world.answer(maker, new Answer.Committed());
    assertInstanceOf(Ask.Respond.class, world.asks.getLast().question);
  }

  private void assertMadeOnly(byte[] ballot) {
    assertEquals(1, world.ends.size());
    assertArrayEquals(ballot, world.ballot);
  }
}
