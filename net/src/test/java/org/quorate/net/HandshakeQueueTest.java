package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A crowd whose hellos are all there at once, and each cost a known time on the CPU. */
@Timeout(120)
class HandshakeQueueTest {
  private static final int HELLOS = 200;
  private static final Duration EACH = Duration.ofMillis(1);

  private final AtomicInteger shaken = new AtomicInteger();
  private final CompletableFuture<Long> endedAt = new CompletableFuture<>();
  private final CompletableFuture<Integer> shakenBeforeOtherWork = new CompletableFuture<>();

  private final class Costly implements HandshakeQueue.Hello {
    private final EventLoop loop;

    Costly(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public long waitedInKernel() {
      return 0;
    }

    @Override
    public void shakeHands() {
      EventLoops.run(loop, () -> shakenBeforeOtherWork.complete(shaken.get()));
      long until = HandshakeQueue.threadCpu() + EACH.toNanos();
      while (HandshakeQueue.threadCpu() < until) {
        Thread.onSpinWait();
      }
      if (shaken.incrementAndGet() == HELLOS) {
        endedAt.complete(System.nanoTime());
      }
    }

    @Override
    public void shed() {
      endedAt.completeExceptionally(new AssertionError("one was shed"));
    }
  }

  /** A busy machine only lowers the share, and does not change the order. */
  @Test
  void aCrowdedServersHandshakesLeaveMostOfItsThreadFree() throws Exception {
    EventLoops loops = new EventLoops("handshakes", 1);
    try {
      EventLoop loop = loops.all().getFirst();
      HandshakeQueue queue = new HandshakeQueue(loop, 1, HandshakeLimit.SIXTH, Duration.ofHours(1));
      long began = System.nanoTime();
      EventLoops.run(
          loop,
          () -> {
            for (int i = 0; i < HELLOS; i++) {
              queue.enter(new Costly(loop));
            }
          });
      double share = HELLOS * EACH.toNanos() / (double) (endedAt.get() - began);
      assertTrue(share < 0.25, "they took " + share + " of the time");
      assertTrue(shakenBeforeOtherWork.get() <= CpuShare.SAVED / EACH.toNanos());
    } finally {
      EventLoops.await(loops.shutDown());
    }
  }
}
