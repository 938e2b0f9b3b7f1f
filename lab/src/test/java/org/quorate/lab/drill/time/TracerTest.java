package org.quorate.lab.drill.time;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.drill.cluster.Sample;

class TracerTest {
  /** B2381. The process used 500 s before the load, and none in it. */
  @Test
  void aProcessThatOnceCannotBeReadDoesNotHaveItsTimeCountedAgain(@TempDir Path logs)
      throws InterruptedException {
    CountDownLatch left = new CountDownLatch(4);
    Supplier<List<Sample>> samples =
        () -> {
          left.countDown();
          return List.of(new Sample("voters", "load-1", 1, left.getCount() == 2 ? 0 : 500, 0));
        };
    var machine =
        new Tracer.Machine("here", true, Cores.ANY, new Milestones(), logs, samples, Map::of);
    try (Tracer tracer = new Tracer(machine, Instant.now())) {
      assertTrue(left.await(60, TimeUnit.SECONDS), () -> left.getCount() + " readings are left");
      List<Integer> cpuMs = tracer.trace().machine().processes().getFirst().cpuMs();
      assertEquals(Set.of(0), Set.copyOf(cpuMs));
    }
  }
}
