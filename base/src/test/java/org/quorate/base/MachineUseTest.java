package org.quorate.base;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MachineUseTest {
  private final AtomicLong nanos = new AtomicLong();

  @Test
  void timeThatTheHostTookIsBusyAndWaitingForADiskIsNot() {
    var lines = List.of("cpu  100 0 0 900 0 0 0 0 0 0", "cpu  140 0 20 905 5 0 15 15 7 0");
    var machine = new MachineUse(lines.iterator()::next, () -> nanos.addAndGet(1_000_000_000));
    assertEquals(0.1, machine.share(), 1e-9);
    assertEquals(0.9, machine.share(), 1e-9);
  }

  @Test
  void anotherSystemSeemsIdle() {
    assertEquals(0, new MachineUse(() -> "", nanos::get).share());
  }
}
