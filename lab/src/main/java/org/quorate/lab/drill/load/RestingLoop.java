package org.quorate.lab.drill.load;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.quorate.net.Wire;

/**
 * Has a generator's event loop sleep between turns, so that it wakes once for many voters and no
 * other thread need wake it. Each thing that she sends or gets is later by up to one turn, which
 * counts as her wait. See journal/cheaper-generators.md.
 */
final class RestingLoop implements Runnable {
  private static final long TURN_NANOS = 2_000_000;

  private final SingleThreadEventExecutor loop;
  private long nextTurn = System.nanoTime();

  private RestingLoop(SingleThreadEventExecutor loop) {
    this.loop = loop;
  }

  /** A wire that makes the loop of each of its sockets rest, until that loop shuts down. */
  static Wire wire() {
    Set<SingleThreadEventExecutor> resting = ConcurrentHashMap.newKeySet();
    ChannelInitializer<Channel> onceRegistered =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel socket) {
            if (socket.eventLoop() instanceof SingleThreadEventExecutor loop && resting.add(loop)) {
              loop.execute(new RestingLoop(loop));
            }
          }
        };
    return (socket, _) -> socket.pipeline().addLast(onceRegistered);
  }

  @Override
  public void run() {
    if (loop.isShuttingDown()) {
      return;
    }
    long left = nextTurn - System.nanoTime();
    if (left > 0 && loop.pendingTasks() > 0) {
      loop.execute(this);
      return;
    }
    LockSupport.parkNanos(left);
    nextTurn = System.nanoTime() + TURN_NANOS;
    // Unlike a plain task, a timer runs only after the loop has read its sockets.
    var _ = loop.schedule(this, 0, TimeUnit.NANOSECONDS);
  }
}
