package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EventLoopsTest {
  @Test
  void aLoopThatIsEndedDuringATaskClosesItsSockets() throws Exception {
    EventLoops loops = new EventLoops("ending", 1);
    EventLoop loop = loops.all().getFirst();
    Channel socket = EventLoops.newSocket();
    assertTrue(loop.register(socket).await(2, TimeUnit.MINUTES), "it is not registered");
    CompletableFuture<Void> busy = new CompletableFuture<>();
    CompletableFuture<Void> done = new CompletableFuture<>();
    loop.execute(
        () -> {
          busy.complete(null);
          done.join();
        });
    busy.get(2, TimeUnit.MINUTES);

    Future<?> ended = loops.shutDown();
    done.complete(null);
    assertTrue(ended.await(2, TimeUnit.MINUTES), "the loop has not ended");
    assertFalse(socket.isOpen());
  }
}
