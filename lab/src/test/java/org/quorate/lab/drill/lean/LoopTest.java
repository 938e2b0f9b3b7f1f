package org.quorate.lab.drill.lean;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.channels.SelectionKey;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoopTest {
  private static final int ANSWERS = 50;
  private static final Duration OVER_A_TURN = Duration.ofMillis(3);

  /** B2380: she would take the loop's own delay for a server's silence, and try another. */
  @Test
  void aLoopThatIsBehindReadsEveryAnswerBeforeAVotersTimerRings() throws Exception {
    Loop loop = new Loop("behind", Duration.ofMillis(2));
    Pipe pipe = Pipe.open();
    AtomicInteger read = new AtomicInteger();
    var readWhenItRang = new CompletableFuture<Integer>();
    Runnable readSlowly =
        () -> {
          try {
            pipe.source().read(ByteBuffer.allocate(1));
            Thread.sleep(OVER_A_TURN);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
          if (read.incrementAndGet() == 1) {
            var _ = loop.after(0, () -> readWhenItRang.complete(read.get()));
          }
        };
    try (Pipe.SinkChannel server = pipe.sink()) {
      server.write(ByteBuffer.allocate(ANSWERS));
      pipe.source().configureBlocking(false);
      pipe.source().register(loop.selector, SelectionKey.OP_READ, readSlowly);
      loop.selector.wakeup();
      assertEquals(ANSWERS, readWhenItRang.get(60, SECONDS));
    } finally {
      loop.close();
    }
  }
}
