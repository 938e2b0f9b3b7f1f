package org.quorate.authority.counting;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.quorate.authority.counting.CountingBacklog.Demand;

class CountingBacklogTest {
  private static final long MOST = 3200;

  private Demand demand = Demand.ALL;
  private long now;
  private long size;
  private long counted;
  private final CountingBacklog arrears = new CountingBacklog(MOST, () -> demand, () -> now);

  /** Looks once a second, and returns how far behind the counter is afterwards. */
  private long play(int seconds, int growth, Demand wanted) {
    demand = wanted;
    for (int i = 0; i < seconds; i++) {
      now += Duration.ofSeconds(1).toNanos();
      size += growth;
      counted = arrears.countTo(counted, size);
    }
    return size - counted;
  }

  @Test
  void itFallsBehindOnlyWhileMembersNeedTheCpuAndRepaysByInstalments() {
    assertEquals(0, play(5, 1000, Demand.SOME));
    assertEquals(2000, play(2, 1000, Demand.ALL));
    assertEquals(MOST, play(9, 1000, Demand.ALL));
    assertEquals(MOST / 2, play(16, 1000, Demand.SOME));
    assertEquals(0, play(17, 1000, Demand.SOME));
  }

  @Test
  void noEntryWaitsLongerThanTheLimit() {
    assertEquals(CountingBacklog.LONGEST.toSeconds(), play(100, 1, Demand.ALL));
  }

  @Test
  void itCountsAllAtItsFirstLookWhenTheLogStandsStillAndAfterTheDeadline() {
    assertEquals(0, play(1, 1000, Demand.ALL));
    assertEquals(1000, play(1, 1000, Demand.ALL));
    assertEquals(0, play(1, 0, Demand.ALL));
    assertEquals(1000, play(1, 1000, Demand.ALL));
    assertEquals(0, play(1, 1000, Demand.NONE));
  }
}
