package org.quorate.authority.counting;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A counter's end of one {@link Shard}. One that has failed rests until it has counted again. */
final class ShardLink {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLink.class);

  /** Between tries of a shard that has failed. */
  private static final Duration REST = Duration.ofSeconds(10);

  private final Authority self;
  private final Network network;
  private final Endpoint shard;
  private final AtomicBoolean resting = new AtomicBoolean();

  /** What its latest reply asked for. */
  private volatile int width = 1;

  ShardLink(Authority self, Network network, Endpoint shard) {
    this.self = self;
    this.network = network;
    this.shard = shard;
  }

  /** How many ranges it may have at once: none while it rests. */
  int width() {
    return resting.get() ? 0 : width;
  }

  CompletableFuture<Count.Segment> count(CertifiedLog log, long from, long to) {
    return ask(log, from, to)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && !resting.getAndSet(true)) {
                String cause = Futures.cause(failure).getMessage();
                LOG.warn("others count from {}, since {} failed: {}", from, shard, cause);
                tryLater(log, from, to);
              }
            });
  }

  /** Gives it the range that it failed, with nothing waiting for that, until it counts it. */
  private void tryLater(CertifiedLog log, long from, long to) {
    network.after(
        REST,
        () ->
            Futures.then(
                ask(log, from, to),
                (segment, _) -> {
                  if (segment == null) {
                    tryLater(log, from, to);
                  } else {
                    resting.set(false);
                  }
                }));
  }

  private CompletableFuture<Count.Segment> ask(CertifiedLog log, long from, long to) {
    return Shard.ask(self, network, shard, log, from, to, wanted -> width = wanted);
  }
}
