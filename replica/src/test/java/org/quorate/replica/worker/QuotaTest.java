package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuotaTest {
  private static final int MIB = 1 << 20;

  private final AtomicLong nanos = new AtomicLong();
  private final Quota quota = new Quota(4, nanos::get);

  @Test
  void aReplicaWhoseBatchesNeverReachTheLogRunsOutAloneAndRecoversSlowly() {
    assertEquals(64, IntStream.range(0, 1000).filter(_ -> quota.spend(4, MIB)).count());
    assertTrue(quota.spend(3, MIB));
    nanos.addAndGet(1_000_000_000);
    assertTrue(quota.spend(4, MIB));
    assertFalse(quota.spend(4, 1));
  }

  @Test
  void aReplicaThatWastesThreeBatchesInFourNeverRunsOut() {
    for (int i = 1; i <= 10_000; i++) {
      assertTrue(quota.spend(2, MIB));
      quota.earn(2, i % 4 == 0 ? MIB : 0);
    }
  }
}
