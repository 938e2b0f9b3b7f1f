package org.quorate.client.member;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.quorate.client.member.Observer.Delay;
import org.quorate.protocol.CastingLimits;
import org.quorate.protocol.Ticket;

/** A lying sealer names one more server of its own in each greeting, and it is always hers. */
class GrowingSealerTest implements World {
  private final Queue<Ask> asks = new ArrayDeque<>();
  private final Random random = new Random(1);
  private long now;
  private int servers = 1;

  @Test
  void sheMovesWithinOneAuthorityOnlyOnce() {
    // Her index leaves the largest remainder by every number up to 16.
    BallotMaker maker = new BallotMaker(this, new Standing(), 720_719, List.of());
    maker.cast(new boolean[] {true});
    int hellos = 0;
    while (asks.element().question instanceof Ask.Hello && hellos < 20) {
      Ask hello = asks.remove();
      hellos++;
      servers++;
      now += CastingLimits.LONGEST_ABSENCE;
      Ticket ticket = new Ticket(hello.to.number(), now, new byte[0]);
      maker.answered(hello, new Answer.Greeted(ticket, List.of()));
    }
    assertEquals(2, hellos);
  }

  @Override
  public Sizes sizes() {
    return new Sizes(7, 4, 3, 10, 3);
  }

  @Override
  public long now() {
    return now;
  }

  @Override
  public void wakeAt(long time) {}

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public int roundTrip() {
    return 0;
  }

  @Override
  public long votingEnds() {
    return Long.MAX_VALUE;
  }

  @Override
  public int servers(int authority) {
    return servers;
  }

  @Override
  public int workers(int replica) {
    return 1;
  }

  @Override
  public boolean isHers(Ticket ticket) {
    return true;
  }

  @Override
  public void send(Ask ask) {
    asks.add(ask);
  }

  @Override
  public void cancel(Ask ask) {}

  @Override
  public void forget(int session) {}

  @Override
  public void made(byte[] ballot, Peer sealer) {}

  @Override
  public void settled(Verdict verdict) {}

  @Override
  public void notVoted() {}

  @Override
  public void delayed(Delay delay, int quote) {}
}
