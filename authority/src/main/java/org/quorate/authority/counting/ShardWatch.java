package org.quorate.authority.counting;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.NodeFault;
import org.quorate.net.Release;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;

/**
 * Warns while one of a counter's shards is missing, since a shard answers nobody else. The warning
 * is public, so it gives the shard's place in the list, and not its address. Thread-safe.
 */
public final class ShardWatch {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Network network;
  private final String election;
  private final Endpoint shard;
  private final int number;
  private final AtomicBoolean asking = new AtomicBoolean();
  private volatile Health health;

  /** {@code number} is its place in {@code --shards}, from 1. */
  public ShardWatch(Network network, String election, Endpoint shard, int number) {
    this.network = network;
    this.election = election;
    this.shard = shard;
    this.number = number;
    health = judge(null);
  }

  /** Asks the shard, unless it still owes an answer. */
  public void poll() {
    if (!asking.getAndSet(true)) {
      Futures.then(
          network.send(shard, Request.get(Routes.HEALTH), TIMEOUT),
          (answer, _) -> {
            health = judge(answer);
            asking.set(false);
          });
    }
  }

  public Health health() {
    return health;
  }

  private Health judge(@Nullable Response answer) {
    if (answer == null || answer.status() != 200) {
      return missing("does not answer it");
    }
    if (!Release.stamped(answer)) {
      return missing("does not run release " + Release.NUMBER);
    }
    return election.equals(answer.headers().get(Routes.ELECTION_HEADER))
        ? Health.READY
        : missing("serves another election");
  }

  private Health missing(String how) {
    return Health.of(
        NodeFault.Kind.SHARD_MISSING, "shard %d of its --shards %s".formatted(number, how));
  }
}
