package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** Stands between an honest node and its sockets, and makes it misbehave. */
interface Meddler {
  /** Answers a request, with or without the honest node's help. */
  default CompletableFuture<Response> incoming(Request request, Handler honest) {
    return honest.handle(request);
  }

  /** Sends what the honest node wants sent, or something else, or nothing. */
  default CompletableFuture<Response> outgoing(
      Endpoint to, Request request, Duration timeout, Network wire) {
    return wire.send(to, request, timeout);
  }

  /** An answer that never comes. */
  static CompletableFuture<Response> silence() {
    return new CompletableFuture<>();
  }

  /** What a sender sees when its request is lost. */
  static CompletableFuture<Response> lost(Network wire, Request request, Duration timeout) {
    Request.Progress watch = request.progress();
    Duration wait = watch == null ? timeout : Collections.min(List.of(timeout, watch.silence()));
    CompletableFuture<Response> reply = new CompletableFuture<>();
    wire.after(wait, () -> reply.completeExceptionally(new Unreachable("no answer", true)));
    return reply;
  }
}
