package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** A voter's network that loses the answer to her first post. */
final class LostReply extends ForwardingNetwork {
  private final AtomicBoolean lost = new AtomicBoolean();

  LostReply(Network inner) {
    super(inner);
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    CompletableFuture<Response> reply = super.send(to, request, timeout);
    return request.path().equals("/ballots") && !lost.getAndSet(true)
        ? reply.thenCompose(
            _ -> CompletableFuture.failedFuture(new Unreachable("the answer was lost", false)))
        : reply;
  }
}
