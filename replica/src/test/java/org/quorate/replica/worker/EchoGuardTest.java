package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quorate.net.Pin;
import org.quorate.protocol.encoding.Format;
import org.quorate.replica.sequencer.Item;

class EchoGuardTest {
  private static final Pin AUTHORITY = Pin.of(new byte[32]);

  /** Replica 1 goes first for this member. */
  private static final Item BALLOT = Item.of(Format.BALLOT.writer().u32(10).bytes());

  private long nanos;
  private final EchoGuard guard = new EchoGuard(2, 10, 3, List.of(AUTHORITY), () -> nanos);
  private final Echoes source = new Echoes();

  private long notHeld(@Nullable Pin caller) {
    return IntStream.range(0, 5000)
        .filter(_ -> guard.hold(BALLOT, source, caller, 70).isZero())
        .count();
  }

  /** Of two replicas that race for each ballot, each brings half of them into the log. */
  @Test
  void newConnectionsAreHeldThoughThisReplicaWinsHalfOfItsRaces() {
    Echoes strangers = Echoes.ofStrangers();
    for (int connection = 0; connection < 8; connection++) {
      boolean lost = connection % 2 == 1;
      IntStream.range(0, 8).forEach(_ -> strangers.count(lost));
    }
    assertTrue(strangers.isSuspect());
  }

  @Test
  void strangersWhoSeldomPostTwiceAreNotHeld() {
    Echoes strangers = Echoes.ofStrangers();
    for (int ballot = 0; ballot < 1000; ballot++) {
      strangers.count(ballot % 4 == 0);
      assertFalse(strangers.isSuspect());
    }
  }

  @Test
  void onlyAnAuthoritysEchoesPassAndOnlyWithinItsQuota() {
    assertEquals(5000, notHeld(AUTHORITY));
    IntStream.range(0, 64).forEach(_ -> guard.decided(BALLOT, source));
    assertEquals(0, notHeld(null));
    assertEquals(1024, notHeld(AUTHORITY));
    nanos += 3_000_000_000L;
    assertEquals(100, notHeld(AUTHORITY));
  }
}
