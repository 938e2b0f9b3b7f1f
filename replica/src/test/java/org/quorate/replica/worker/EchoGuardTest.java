package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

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
