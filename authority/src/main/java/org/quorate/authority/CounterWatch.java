package org.quorate.authority;

import java.time.Duration;
import java.util.function.Supplier;
import org.quorate.base.Futures;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Request;

/** What this authority's counter, in another process, last said of its health. */
final class CounterWatch implements Supplier<Health>, AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Network network;
  private final Endpoint counter;
  private volatile Health health = Health.starting("its counter has not answered yet");
  private volatile boolean closed;

  CounterWatch(Network network, Endpoint counter) {
    this.network = network;
    this.counter = counter;
    ask();
  }

  private void ask() {
    if (!closed) {
      Futures.then(
          network.send(counter, Request.get("/health"), TIMEOUT),
          (response, _) -> {
            if (response != null) {
              health = Health.of(response);
            }
            network.after(EVERY, this::ask);
          });
    }
  }

  @Override
  public Health get() {
    return health;
  }

  @Override
  public void close() {
    closed = true;
  }
}
