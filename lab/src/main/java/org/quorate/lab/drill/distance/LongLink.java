package org.quorate.lab.drill.distance;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Makes one socket's link long, under TLS. Connecting takes a round trip, and every byte, and the
 * other end's close, half of one. It has no loss, jitter or limit of bandwidth.
 */
final class LongLink extends ChannelDuplexHandler {
  private record InFlight(long dueNanos, Runnable arrive) {}

  private final long oneWayNanos;

  /** Both directions take equally long, so one queue keeps all in order of arrival. */
  private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();

  private List<Object> unflushed = new ArrayList<>();
  private List<Object> justRead = new ArrayList<>();
  private boolean timerSet;

  private LongLink(Duration roundTrip) {
    oneWayNanos = roundTrip.toNanos() / 2;
  }

  static void lay(Channel socket, Duration roundTrip) {
    // Netty would close the socket at once, ahead of the bytes that are still on their way.
    socket.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    socket.config().setOption(ChannelOption.AUTO_CLOSE, false);
    socket.pipeline().addFirst(new LongLink(roundTrip));
  }

  @Override
  public void connect(
      ChannelHandlerContext context,
      SocketAddress remote,
      SocketAddress local,
      ChannelPromise promise) {
    Runnable connect =
        () -> {
          var _ = context.connect(remote, local, promise);
        };
    var _ = context.executor().schedule(connect, 2 * oneWayNanos, TimeUnit.NANOSECONDS);
  }

  /** A write is done at once, as when a kernel takes it. */
  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    unflushed.add(bytes);
    promise.trySuccess();
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    List<Object> sent = unflushed;
    if (!sent.isEmpty()) {
      unflushed = new ArrayList<>();
      delay(
          context,
          () -> {
            for (Object bytes : sent) {
              var _ = context.write(bytes);
            }
            context.flush();
          });
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    justRead.add(bytes);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    List<Object> received = justRead;
    if (!received.isEmpty()) {
      justRead = new ArrayList<>();
      delay(
          context,
          () -> {
            received.forEach(context::fireChannelRead);
            context.fireChannelReadComplete();
          });
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    channelReadComplete(context);
    delay(context, () -> context.fireExceptionCaught(cause));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      channelReadComplete(context);
      delay(
          context,
          () -> {
            var _ = context.close();
          });
    }
  }

  /** This end has closed, so nothing waits any longer. Whoever gets a buffer releases it. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    flush(context);
    channelReadComplete(context);
    for (InFlight next; (next = inFlight.poll()) != null; ) {
      next.arrive.run();
    }
    context.fireChannelInactive();
  }

  private void delay(ChannelHandlerContext context, Runnable arrive) {
    inFlight.add(new InFlight(System.nanoTime() + oneWayNanos, arrive));
    if (!timerSet) {
      setTimer(context, oneWayNanos);
    }
  }

  private void setTimer(ChannelHandlerContext context, long nanos) {
    timerSet = true;
    var _ = context.executor().schedule(() -> deliver(context), nanos, TimeUnit.NANOSECONDS);
  }

  private void deliver(ChannelHandlerContext context) {
    for (InFlight next; (next = inFlight.peek()) != null; ) {
      long left = next.dueNanos - System.nanoTime();
      if (left > 0) {
        setTimer(context, left);
        return;
      }
      inFlight.remove().arrive.run();
    }
    timerSet = false;
  }
}
