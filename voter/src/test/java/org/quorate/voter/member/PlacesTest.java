package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.Ticket;

final class PlacesTest {
  private final ScriptedWorld world = new ScriptedWorld();
  private final BallotMaker maker = world.maker(new Standing(), 0);

  /** One server holds her in a line that stands still, and every other that she tries is silent. */
  @Test
  void sheHasTwoRequestsOutAtMostHoweverLongSheIsHeld() {
    maker.cast(new boolean[] {true});
    int sealer = world.asks.getLast().to.number();
    world.answer(maker, new Answer.Greeted(new Ticket(sealer, 0, new byte[0]), List.of()));
    Ask open = world.asks.getLast();
    world.proveLine(maker);
    long most = 0;
    for (int second = 0; second < 600; second++) {
      maker.beat(open, new Beat(Beat.Cause.CROWD, Beat.NOT_MOVING));
      world.pass(1_000, maker);
      most =
          Math.max(
              most,
              world.asks.stream().skip(1).filter(ask -> !world.cancelled.contains(ask)).count());
    }
    assertTrue(world.asks.size() > 5, "she tried too few servers: " + world.asks.size());
    assertEquals(2, most);
  }
}
