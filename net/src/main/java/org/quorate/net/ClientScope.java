package org.quorate.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * A client with connections of its own, which shares only threads with the rest of its network. It
 * is cheap enough to make one for each voter. Closing it closes its connections and nothing else.
 */
public final class ClientScope implements Network {
  private record Lane(EventLoop loop, Map<Endpoint, Link> links) {}

  private final HttpNetwork network;
  private final Dialer dialer;
  final Wire wire;
  private final List<Lane> lanes;
  private final boolean oneOfMany;
  private final AtomicInteger made = new AtomicInteger();
  private final Map<Pin, UnfinishedAnswers> unfinished = new ConcurrentHashMap<>();

  /** The servers whose latest connection said that this organisation has too many there. */
  private final Set<Endpoint> narrowed = ConcurrentHashMap.newKeySet();

  private volatile boolean closed;

  ClientScope(
      HttpNetwork network, Dialer dialer, Wire wire, List<EventLoop> loops, boolean oneOfMany) {
    this.wire = wire;
    this.network = network;
    this.dialer = dialer;
    this.oneOfMany = oneOfMany;
    lanes = loops.stream().map(loop -> new Lane(loop, new ConcurrentHashMap<>())).toList();
  }

  /** How many connections it has begun, those that failed included. */
  public int connectionsMade() {
    return made.get();
  }

  /** The caller's own loop if it is on one, which saves a hand-over; else one by server. */
  private Lane nearest(int spread) {
    for (Lane lane : lanes) {
      if (lane.loop().inEventLoop()) {
        return lane;
      }
    }
    return lanes.get(Math.floorMod(spread + Thread.currentThread().threadId(), lanes.size()));
  }

  private Lane fixed(Endpoint to) {
    return lanes.get(Math.floorMod(to.address().hashCode(), lanes.size()));
  }

  void useOneConnection(Endpoint to, boolean asked) {
    if (asked) {
      narrowed.add(to);
    } else {
      narrowed.remove(to);
    }
  }

  private Link link(Lane lane, Endpoint to) {
    Link link = lane.links().get(to);
    return link != null
        ? link
        : lane.links().computeIfAbsent(to, _ -> new Link(this, lane.loop(), to));
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    Lane lane = narrowed.contains(to) ? fixed(to) : nearest(to.address().hashCode());
    return link(lane, to).send(request, timeout);
  }

  @Override
  public void tell(Endpoint to, Request request) {
    if (dialer.hasKey() && OneWay.fits(request)) {
      // Always by the same connection, which keeps them in order.
      link(fixed(to), to).tell(request);
    } else {
      Network.super.tell(to, request);
    }
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    return EventLoops.after(nearest(0).loop(), delay, task);
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    return network.listen(options, handler);
  }

  Cancel dial(
      EventLoop loop,
      Endpoint to,
      Entrance entrance,
      Consumer<Channel> connected,
      Consumer<Unreachable> failed) {
    made.incrementAndGet();
    return dialer.dial(loop, to, entrance, wire, oneOfMany, connected, failed);
  }

  void countHandshake() {
    network.crowdHandshakes.add(oneOfMany ? 1 : 0);
  }

  UnfinishedAnswers unfinishedFrom(Pin organisation) {
    return unfinished.computeIfAbsent(organisation, _ -> new UnfinishedAnswers());
  }

  boolean hasKey() {
    return dialer.hasKey();
  }

  boolean isOneOfMany() {
    return oneOfMany;
  }

  boolean isClosed() {
    return closed || network.isClosed();
  }

  @Override
  public void close() {
    closed = true;
    AtomicInteger left = new AtomicInteger(lanes.size());
    for (Lane lane : lanes) {
      EventLoops.run(
          lane.loop(),
          () -> {
            lane.links().values().forEach(Link::close);
            if (left.decrementAndGet() == 0 && !dialer.equals(network.dialer)) {
              dialer.release();
            }
          });
    }
  }
}
