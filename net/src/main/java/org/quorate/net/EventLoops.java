package org.quorate.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Some network threads, on epoll where Netty has it and on the JDK's selectors elsewhere. */
final class EventLoops {
  static {
    // Netty's detector names the code that leaked a buffer. Off, since its stack traces cost more
    // than a small exchange; no figure was recorded. Set the property if direct memory keeps
    // growing. The tests run with it on: see journal/bugs/B47.md.
    if (System.getProperty("io.netty.leakDetection.level") == null) {
      ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }
  }

  static final boolean EPOLL = Epoll.isAvailable();

  /** For what may block: looking up a name, or reading a file. */
  static final Executor BLOCKING = task -> Thread.ofVirtual().name("net-blocking").start(task);

  /** One to wait on, one to be woken by, and a timer. */
  private static final long FILES_OF_A_LOOP = 3;

  private static final Logger LOG = LoggerFactory.getLogger(EventLoops.class);

  private final EventLoopGroup group;
  private final List<EventLoop> loops = new ArrayList<>();

  /** Each loop's own, in the same order. */
  private final List<IoHandler> handlers = new ArrayList<>();

  EventLoops(String name, int threads) {
    IoHandlerFactory kind = EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    group =
        new MultiThreadIoEventLoopGroup(
            threads,
            new DefaultThreadFactory(name),
            loop -> {
              handlers.add(kind.newHandler(loop));
              return handlers.getLast();
            });
    ConnectionLimit.PUBLIC.setAside(FILES_OF_A_LOOP * threads, group.terminationFuture());
    group.forEach(loop -> loops.add((EventLoop) loop));
  }

  List<EventLoop> all() {
    return loops;
  }

  static Channel newSocket() {
    return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerChannel newServerSocket() {
    return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /** The kernel's smoothed round trip, which only epoll gives. */
  static Duration roundTrip(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? Duration.of(socket.tcpInfo().rtt(), ChronoUnit.MICROS)
        : Duration.ZERO;
  }

  /** Runs a task later, on the loop. False if the loop has shut down. */
  static boolean run(EventLoop loop, Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /** Never fires once the loop has shut down. */
  static Cancel after(EventLoop loop, Duration delay, Runnable task) {
    Runnable logged =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            LOG.error("a network task failed", e);
          }
        };
    try {
      var timer = loop.schedule(logged, TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException e) {
      return () -> {};
    }
  }

  /** Closes at once and drops what is unsent, where a polite close would wait for the reader. */
  static void cut(Channel channel) {
    ChannelHandlerContext lowest = channel.pipeline().firstContext();
    var _ = lowest == null ? channel.close() : lowest.close();
  }

  /** Waits a while for something to end, unless that would hold up an event loop. */
  static void await(Future<?> done) {
    if (!(Thread.currentThread() instanceof FastThreadLocalThread)) {
      done.awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  /** Each loop closes its own sockets, since Netty skips that if the end comes during a task. */
  Future<?> shutDown() {
    for (int i = 0; i < loops.size(); i++) {
      EventLoop loop = loops.get(i);
      IoHandler handler = handlers.get(i);
      run(
          loop,
          () -> {
            var _ = loop.shutdownGracefully(0, 2, TimeUnit.SECONDS);
            handler.prepareToDestroy();
          });
    }
    return group.terminationFuture();
  }
}
