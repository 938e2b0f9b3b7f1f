package org.quorate.lab.drill.soak;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class ResourceLogTest {

  private static ResourceLog.Row row(int atS, long pid, long entries, long heapMib) {
    Holding held = new Holding(heapMib << 20, 50 << 20, 90, 40, entries * 4096);
    return new ResourceLog.Row(atS, "replica-1", pid, entries, held);
  }

  @Test
  void growthIsOfTheLaterHalfOfTheLatestProcess() {
    String table =
        ResourceLog.growth(
            List.of(
                row(5, 1, 0, 99), row(10, 2, 0, 9), row(20, 2, 1024, 20), row(30, 2, 2048, 21)));
    assertEquals(
        "| replica-1 | 10; 20; 30 | 0; 1024; 2048 | 9; 20; 21 (1024) | 50; 50; 50 (0) | 90; 90; 90"
            + " | 40; 40; 40 | 0; 4; 8 (4096) |",
        table.lines().toList().getLast());
  }

  @Test
  void nativeMemoryLeavesOutTheHeap() {
    assertEquals(
        12 << 10,
        Holding.outsideHeap(
            List.of(
                "680000000-690000000 rw-p 00000000 00:00 0",
                "Anonymous:        262144 kB",
                "7f3a10000000-7f3a10021000 rw-p 00000000 00:00 0",
                "Rss:                  16 kB",
                "Anonymous:            12 kB",
                "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0   [vsyscall]",
                "Anonymous:             0 kB")));
  }
}
