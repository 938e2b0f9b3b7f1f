package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;

/** A lying sealer names one more server of its own in each greeting, and it is always hers. */
class GrowingSealerTest {
  @Test
  void sheMovesWithinOneAuthorityOnlyOnce() {
    ScriptedWorld world = new ScriptedWorld();
    // Her index leaves the largest remainder by every number up to 16.
    BallotMaker maker = world.maker(new Standing(), 720_719);
    maker.cast(new boolean[] {true});
    for (int hello = 1; hello <= 2; hello++) {
      world.pass(CastingLimits.LEAST_PATIENCE * (hello - 1L), maker);
      assertInstanceOf(Ask.Hello.class, world.asks.getLast().question);
      world.servers++;
      world.answer(maker, new Answer.Greeted(new Ticket(1, 0, new byte[0]), List.of()));
    }
    assertInstanceOf(Ask.Open.class, world.asks.getLast().question);
    assertEquals(1, world.asks.stream().map(ask -> ask.to.number()).distinct().count());
  }
}
