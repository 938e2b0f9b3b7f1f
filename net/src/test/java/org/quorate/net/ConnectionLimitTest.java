package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private final EmbeddedChannel link = new EmbeddedChannel();

  @Test
  void filesThatNodesUseAreTakenFromStrangersUntilTheyAreClosed() {
    ConnectionLimit limit = new ConnectionLimit(19_000, 100_000);
    limit.countOpen(18_500);
    assertFalse(limit.isShort());

    limit.setAside(1_000, link.closeFuture());
    assertTrue(limit.isNearlyFull());
    assertFalse(limit.mayAccept());

    assertFalse(link.finish());
    assertEquals(19_000, limit.most());
  }

  @Test
  void aSmallHeapLosesNoPlaceToFilesThatItCouldNotHaveUsed() {
    ConnectionLimit limit = new ConnectionLimit(250_000, 6_000);
    limit.setAside(50_000, link.closeFuture());
    assertEquals(6_000, limit.most());
  }
}
