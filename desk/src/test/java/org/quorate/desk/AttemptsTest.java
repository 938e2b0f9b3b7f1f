package org.quorate.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttemptsTest {
  private static final InetAddress HERE = InetAddress.ofLiteral("192.0.2.1");

  private Instant now = Instant.EPOCH;
  private final Attempts attempts = new Attempts(1, () -> now);

  /** B2049. */
  @Test
  void oneNamesTriesNeverCountForAnother() {
    assertTrue(attempts.allow(HERE, "olive"));
    for (int i = 0; i < 2000; i++) {
      assertTrue(attempts.allow(HERE, "clerk" + i), "clerk" + i);
      attempts.forget(HERE, "clerk" + i);
    }
    assertFalse(attempts.allow(HERE, "olive"));
    now = now.plusSeconds(601);
    assertTrue(attempts.allow(HERE, "olive"));
  }

  @Test
  void oneAddressCannotUseUpTheCountsOfOthers() {
    assertEquals(
        Attempts.MAX_COUNTS_OF_AN_ADDRESS,
        IntStream.range(0, 100_001).filter(i -> attempts.allow(HERE, "name" + i)).count());
    assertTrue(attempts.allow(InetAddress.ofLiteral("192.0.2.2"), "olive"));
  }
}
