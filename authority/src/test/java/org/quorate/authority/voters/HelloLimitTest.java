package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.net.Caller;
import org.quorate.net.Request;

class HelloLimitTest extends ClusterFixture {
  private int hello(long connection) {
    Request hello =
        new Request("GET", "/hello/1", new byte[0], Map.of(), new Caller(connection, null));
    return cluster.handle(1, hello).join().status();
  }

  /** The servers' time stands still. */
  @Test
  void manyHellosOnOneConnectionAreRefusedAndALoneMemberIsStillGreeted() {
    int greeted = 0;
    while (greeted < 40_000 && hello(1) == 200) {
      greeted++;
    }
    assertTrue(greeted > 8_000 && greeted < 40_000, greeted + " were signed");
    assertEquals(503, hello(1));
    assertEquals(200, hello(2));
    cluster.pass(Duration.ofMillis(50));
    assertEquals(200, hello(1));
  }
}
