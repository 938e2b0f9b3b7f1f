package org.quorate.authority;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quorate.authority.identity.Authority;
import org.quorate.base.DataFolder;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/**
 * What this authority's counter, in another process, last said of its health. A halt is kept on
 * disk, and ends only when that counter says that it is ready.
 */
final class CounterWatch implements Supplier<Health>, AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final String MARK = "halted";

  private final Network network;
  private final Endpoint counter;
  private final DataFolder data;
  private final Consumer<Throwable> onFatal;
  private volatile Health health;
  private volatile boolean closed;

  CounterWatch(Authority self, Network network, DataFolder data, Consumer<Throwable> onFatal) {
    this.network = network;
    this.counter = Endpoints.counter(self.definition(), self.number());
    this.data = data;
    this.onFatal = onFatal;
    health =
        Files.notExists(data.resolve(MARK), LinkOption.NOFOLLOW_LINKS)
            ? Health.starting("its counter has not answered yet")
            : Health.halted("its counter had halted, and has not been ready since");
    ask();
  }

  private void ask() {
    if (!closed) {
      Futures.then(
          network
              .send(counter, Request.get("/status"), TIMEOUT)
              .thenAcceptAsync(this::take, Thread::startVirtualThread),
          (_, _) -> network.after(EVERY, this::ask));
    }
  }

  private synchronized void take(Response response) {
    if (closed || response.status() != 200) {
      return;
    }
    Health said = Json.read(response.body(), AuthorityStatus.class).health();
    boolean halts = said.state() == Health.State.HALTED;
    boolean halted = health.state() == Health.State.HALTED;
    try {
      if (halts && !halted) {
        data.write(MARK, "quorate/halted/1\n".getBytes(US_ASCII));
      } else if (halted && said.ready()) {
        data.delete(MARK);
      }
    } catch (IOException e) {
      onFatal.accept(e);
    }
    if (halts || !halted || said.ready()) {
      health = said;
    }
  }

  @Override
  public Health get() {
    return health;
  }

  @Override
  public synchronized void close() {
    closed = true;
  }
}
