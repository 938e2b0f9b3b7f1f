package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** A firewall that lets no request of the node's out. Others still reach it, and get answers. */
record LostCalls() implements Meddler {
  @Override
  public CompletableFuture<Response> outgoing(
      Endpoint to, Request request, Duration timeout, Network wire) {
    return Meddler.lost(wire, request, timeout);
  }
}
