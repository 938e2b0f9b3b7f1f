package org.quorate.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * Decides when one event loop pays for a stranger's TLS handshake. Those who are in come first: the
 * loop does a few handshakes and then serves its open connections, so a node that is cold or short
 * of CPU lets in only as many as it can serve. The others wait, at the cost of a socket each.
 */
final class HandshakeQueue {
  /** Handshakes between two looks at the open connections. */
  private static final int PER_TURN = 8;

  /** While the node says that it is crowded, one handshake starts this often. */
  private static final Duration CROWDED_PAUSE = Duration.ofMillis(2);

  /** Once the first has waited this long, the newest goes first: she has not given up yet. */
  private static final Duration LONG_QUEUE = Duration.ofMillis(200);

  /** Nobody waits longer. She is refused, and no handshake has been paid for. */
  private static final Duration LONGEST = Duration.ofSeconds(3);

  static final LongAdder STARTED = new LongAdder();
  static final LongAdder SHED = new LongAdder();

  private record Waiting(long since, Channel channel, Promise<Boolean> admitted) {}

  private final EventLoop loop;
  private final BooleanSupplier crowded;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private int startedThisTurn;
  private boolean scheduled;

  HandshakeQueue(EventLoop loop, BooleanSupplier crowded) {
    this.loop = loop;
    this.crowded = crowded;
  }

  /** Completes with true when the handshake may start, or with false if it never may. */
  Future<Boolean> enter(Channel channel) {
    if (!channel.isActive()) {
      // Netty offers a refused hello once more as its connection closes.
      return loop.newSucceededFuture(false);
    }
    if (waiting.isEmpty() && startedThisTurn < PER_TURN && !crowded.getAsBoolean()) {
      startedThisTurn++;
      STARTED.increment();
      return loop.newSucceededFuture(true);
    }
    long waited = waitedInKernel(channel);
    if (waited > LONGEST.toNanos()) {
      SHED.increment();
      return loop.newSucceededFuture(false);
    }
    Promise<Boolean> admitted = loop.newPromise();
    channel.config().setAutoRead(false);
    waiting.addLast(new Waiting(System.nanoTime() - waited, channel, admitted));
    schedule();
    return admitted;
  }

  /**
   * A process that was paused finds thousands of hellos, whose senders have long gone elsewhere.
   */
  private static long waitedInKernel(Channel channel) {
    return channel instanceof EpollSocketChannel socket
        ? TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv())
        : 0;
  }

  /** A timer, even of no time, runs only after the loop has looked at its sockets. */
  private void schedule() {
    if (!scheduled && !waiting.isEmpty()) {
      scheduled = true;
      EventLoops.after(loop, crowded.getAsBoolean() ? CROWDED_PAUSE : Duration.ZERO, this::turn);
    }
  }

  private void turn() {
    scheduled = false;
    startedThisTurn = 0;
    long now = System.nanoTime();
    while (firstHasWaited(LONGEST, now)) {
      refuse(waiting.removeFirst());
    }
    int allowed = crowded.getAsBoolean() ? 1 : PER_TURN;
    while (startedThisTurn < allowed && !waiting.isEmpty()) {
      Waiting next = firstHasWaited(LONG_QUEUE, now) ? waiting.removeLast() : waiting.removeFirst();
      if (next.channel().isActive()) {
        startedThisTurn++;
        STARTED.increment();
        next.channel().config().setAutoRead(true);
        next.admitted().setSuccess(true);
      } else {
        refuse(next);
      }
    }
    schedule();
  }

  private boolean firstHasWaited(Duration time, long now) {
    return !waiting.isEmpty() && now - waiting.getFirst().since() > time.toNanos();
  }

  private static void refuse(Waiting one) {
    SHED.increment();
    one.admitted().setSuccess(false);
  }

  void close() {
    while (!waiting.isEmpty()) {
      refuse(waiting.removeFirst());
    }
  }
}
