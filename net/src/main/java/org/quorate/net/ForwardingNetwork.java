package org.quorate.net;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A network that leaves to another all that it does not override. */
public abstract class ForwardingNetwork implements Network {
  private final Network inner;

  protected ForwardingNetwork(Network inner) {
    this.inner = inner;
  }

  /** The outermost network of that kind: this one, or any that it forwards to. */
  public static <T extends Network> Optional<T> layerOf(Network network, Class<T> kind) {
    if (kind.isInstance(network)) {
      return Optional.of(kind.cast(network));
    }
    return network instanceof ForwardingNetwork outer
        ? layerOf(outer.inner, kind)
        : Optional.empty();
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    return inner.listen(options, handler);
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    return inner.send(to, request, timeout);
  }

  @Override
  public void tell(Endpoint to, Request request) {
    inner.tell(to, request);
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    return inner.after(delay, task);
  }

  @Override
  public void close() {
    inner.close();
  }
}
