package org.quorate.host;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.Futures;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/**
 * The network of one run of one hosted node. Once it is cut, nothing more leaves the node, and none
 * of its timers fires: to everyone else its process has ended. Thread-safe.
 */
final class NodeNetwork extends ForwardingNetwork {
  private final Map<String, NodePort> ports;
  private final ScopedValue.Carrier inVote;
  private volatile boolean cut;

  /** {@code own} proves the node's key, and is closed with this. The ports are by address. */
  NodeNetwork(Network own, Map<String, NodePort> ports, String vote) {

    super(own);
    this.ports = ports;
    inVote = VoteLog.of(vote);
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    NodePort port = ports.get(options.address());
    if (port == null) {
      throw new IllegalStateException("this host does not have the address " + options.address());
    }
    return port.serve(
        options,
        request ->
            cut
                ? NodePort.NOT_RUNNING.now()
                : inVote
                    .call(() -> handler.handle(request))
                    .thenApply(answer -> cut ? NodePort.NOT_RUNNING : answer));
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    if (cut) {
      return CompletableFuture.failedFuture(new Unreachable("this node has stopped", false));
    }
    CompletableFuture<Response> sent = super.send(to, request, timeout);
    CompletableFuture<Response> named = new CompletableFuture<>();
    Futures.then(
        sent,
        (answer, failure) ->
            inVote.call(
                () ->
                    answer != null
                        ? named.complete(answer)
                        : named.completeExceptionally(failure)));
    return Futures.linked(sent, named);
  }

  @Override
  public void tell(Endpoint to, Request request) {
    if (!cut) {
      super.tell(to, request);
    }
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    return super.after(
        delay,
        () -> {
          if (!cut) {
            inVote.run(task);
          }
        });
  }

  void cut() {
    cut = true;
  }

  @Override
  public void close() {
    cut();
    super.close();
  }
}
