package org.quorate.replica.worker;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.quorate.base.Futures;
import org.quorate.net.Handler;
import org.quorate.net.Heartbeats;
import org.quorate.net.Response;

/**
 * Keeps a request for an ack from timing out while its batch waits here. Its origin would send the
 * batch again, and so put a board that is behind further behind. Thread-safe.
 */
final class AckBeats {
  static final Duration GAP = Duration.ofMillis(500);

  /** A liar can beat for ever, so an origin leaves after so many. */
  static final int MOST = 120;

  private static final byte[] BEAT = {0};

  private final LongSupplier nanos;
  private final Map<Heartbeats, Long> dueAt = new ConcurrentHashMap<>();

  AckBeats(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** For the origin's request. */
  static Heartbeats listening() {
    return Heartbeats.upTo(MOST);
  }

  Handler around(Handler acks) {
    return request -> {
      CompletableFuture<Response> ack = acks.handle(request);
      dueAt.put(request.hold(), nanos.getAsLong() + GAP.toNanos());
      Futures.then(ack, (_, _) -> dueAt.remove(request.hold()));
      return ack;
    };
  }

  /** Call it often, while this worker can finish what it holds. */
  void tick() {
    long now = nanos.getAsLong();
    dueAt.forEach(
        (hold, due) -> {
          if (now - due >= 0 && dueAt.replace(hold, due, now + GAP.toNanos())) {
            hold.beat(BEAT);
          }
        });
  }
}
