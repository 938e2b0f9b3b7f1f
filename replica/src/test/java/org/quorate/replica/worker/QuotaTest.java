package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.encoding.Format;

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

  private static Batch tiny(int origin, int member) {
    return Batch.of(origin, 0, List.of(Format.BALLOT.writer().u32(member).bytes()));
  }

  @Test
  void noTimeLetsAReplicaLeaveMoreUndecidedBatchesButDecidingThemDoes() {
    int taken = 0;
    for (int member = 0; member < 10_000; member++) {
      nanos.addAndGet(1_000_000_000);
      taken += quota.take(tiny(4, member)) ? 1 : 0;
    }
    assertEquals(4096, taken);
    assertTrue(quota.take(tiny(4, 0)), "it holds that one already");
    assertTrue(quota.take(tiny(3, 9_999)));
    quota.dropDecided(item -> item.key() == 7);
    assertTrue(quota.take(tiny(4, 9_999)));
    assertFalse(quota.take(tiny(4, 9_998)));
  }
}
