package org.quorate.lab.drill.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.net.Cancel;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;

/** The generator is a minute behind, so every step here is overdue. A stride is 100 ms. */
class PaceTest {
  private static final int LIMIT_S = 60;

  private final Network sockets = HttpNetwork.client(1);
  private final Lateness lateness = new Lateness();
  private final Pace pace =
      new Pace(new LoadClock(Instant.now().minusSeconds(60)), lateness, 0, 1000);
  private final long start = pace.reachMicros();

  /** Its timers run only when the test says. */
  private final class HandLoop extends ForwardingNetwork {
    final BlockingQueue<Runnable> timers = new LinkedBlockingQueue<>();

    HandLoop() {
      super(sockets);
    }

    @Override
    public Cancel after(Duration delay, Runnable task) {
      timers.add(task);
      return () -> {};
    }

    void turn() {
      while (!timers.isEmpty()) {
        timers.remove().run();
      }
    }

    Runnable awaitTimer() throws InterruptedException {
      Runnable timer = timers.poll(LIMIT_S, SECONDS);
      assertNotNull(timer, "no round began, and the schedule is at " + pace.reachMicros());
      return timer;
    }
  }

  @AfterEach
  void close() {
    sockets.close();
  }

  @Test
  void overdueStepsGoAStrideAtATimeInTheirOrderAndCountAsLate() {
    HandLoop loop = new HandLoop();
    List<Integer> done = new ArrayList<>();
    Stream.of(250, 75, 0, 150, 25, 200)
        .forEach(ms -> pace.runAt(start + ms * 1000L, loop, () -> done.add(ms)));
    loop.turn();
    assertEquals(List.of(0), done);
    pace.stride();
    loop.turn();
    assertEquals(List.of(0, 25, 75), done);
    pace.stride();
    loop.turn();
    assertEquals(List.of(0, 25, 75, 150, 200), done);
    assertTrue(lateness.bySecond().get(59) >= 59_000, lateness.bySecond()::toString);
  }

  @Test
  void aRoundWaitsForEveryLoopAndForTheArithmetic() throws InterruptedException {
    HandLoop quick = new HandLoop();
    HandLoop stuck = new HandLoop();
    AtomicReference<Duration> arithmetic = new AtomicReference<>(Duration.ofDays(1));
    Semaphore asked = new Semaphore(0);
    try (var _ =
        new Background<>(
            "pace",
            () ->
                pace.keep(
                    List.of(quick, stuck),
                    () -> {
                      asked.release();
                      return arithmetic.get();
                    }))) {
      quick.awaitTimer().run();
      Runnable late = stuck.awaitTimer();
      assertFalse(asked.tryAcquire(1, SECONDS), "the round went on without a loop");
      late.run();
      assertTrue(asked.tryAcquire(3, LIMIT_S, SECONDS), "the round did not await the arithmetic");
      assertEquals(start, pace.reachMicros());
      arithmetic.set(Duration.ZERO);
      var _ = quick.awaitTimer();
      assertEquals(start + 100_000, pace.reachMicros());
    }
  }
}
