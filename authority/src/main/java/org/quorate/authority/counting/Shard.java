package org.quorate.authority.counting;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * Counts ranges for this authority's counter on another machine, and keeps nothing. Every server
 * has one too. Its replies are secret, so it must answer the authority's own TLS key alone.
 */
public final class Shard implements Handler {
  public static final String PATH = "/count";

  /** A request holds one signed head. */
  public static final int MAX_REQUEST_BYTES = 128 * 1024;

  /** Several times what a shard takes for as many ranges as it asks for. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final int VERSION = 4;

  private record Order(int version, byte[] head, long from, long to) {
    private Order {
      requireNonNull(head);
      if (version != VERSION || from < 0 || to <= from || to - from > RangeRoom.MOST_ENTRIES) {
        throw new IllegalArgumentException("unknown version, or not a range that a counter gives");
      }
    }
  }

  /** {@code width} is how many ranges the shard wants at once. */
  private record Reply(Count.Stored count, int[] members, byte[] leaves, int width) {
    private Reply {
      requireNonNull(count);
      requireNonNull(members);
      requireNonNull(leaves);
    }
  }

  private final Authority self;
  private final HeadTracker heads;
  private final LocalCounting counting;
  private final Semaphore room;

  /** The head of the latest order, once it is proven to be of this shard's history. */
  private @Nullable TreeHead proven;

  public Shard(Authority self, HeadTracker heads, LocalCounting counting) {
    this.self = self;
    this.heads = heads;
    this.counting = counting;
    room = new Semaphore(2 * counting.width());
  }

  /** The counter's side: asks a shard to count a range under the counter's own head. */
  static CompletableFuture<Count.Segment> ask(
      Authority self,
      Network network,
      Endpoint shard,
      CertifiedLog log,
      long from,
      long to,
      IntConsumer width) {
    byte[] order = Json.MAPPER.writeValueAsBytes(new Order(VERSION, log.head().note(), from, to));
    // The reply has the sums of each band in the range, and any openings.
    return network
        .send(shard, Request.post(PATH, order).allowingAnswerOf(Request.LONGEST_ANSWER), TIMEOUT)
        .thenApplyAsync(
            response -> decode(self, response, from, to, width), Thread::startVirtualThread);
  }

  private static Count.Segment decode(
      Authority self, Response response, long from, long to, IntConsumer width) {
    if (response.status() != 200) {
      throw new IllegalArgumentException(response.status() + " " + response.text());
    }
    Reply reply = Json.read(response.body(), Reply.class);
    Count count = Count.restore(self, reply.count());
    if (count.from() != from
        || count.to() != to
        || count.ballots() != reply.members().length
        || reply.leaves().length != (to - from) * Hash.SIZE) {
      throw new IllegalArgumentException("the reply is for another range");
    }
    width.accept(reply.width());
    return new Count.Segment(count, reply.members(), reply.leaves());
  }

  /** For a port that anyone can reach. */
  public Handler refusingOthers() {
    Pin own = Endpoints.counter(self.definition(), self.number()).pin();
    return request ->
        own.equals(request.caller().pin())
            ? handle(request)
            : Response.text(403, "only this authority's own counter may ask that").now();
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    Order order;
    try {
      order = Json.read(request.body(), Order.class);
    } catch (IllegalArgumentException e) {
      return Response.text(400, "not an order to count: " + e.getMessage()).now();
    }
    if (!room.tryAcquire()) {
      return Response.busy(Duration.ofSeconds(1)).now();
    }
    return CompletableFuture.supplyAsync(() -> logFor(order), Thread::startVirtualThread)
        .thenCompose(log -> counting.count(log, order.from(), order.to()))
        .thenApply(
            done ->
                Response.json(
                    new Reply(
                        done.count().store(),
                        done.members(),
                        done.leaves(),
                        counting.sharedWidth())))
        .exceptionally(e -> Response.text(422, "cannot count: " + Futures.cause(e).getMessage()))
        .whenComplete((_, _) -> room.release());
  }

  /** A log that is proven to extend the counter's head. Orders under one head share that work. */
  private synchronized CertifiedLog logFor(Order order) {
    try {
      var head = self.manifest().policy().verify(order.head());
      if (!head.head().equals(proven)) {
        heads.offer(head);
        proven = head.head();
      }
      CertifiedLog log = heads.latest().orElseThrow();
      if (heads.fork().isPresent() || order.to() > head.size() || log.size() < head.size()) {
        throw new IllegalStateException("the range is not in one history with this shard's head");
      }
      return log;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
