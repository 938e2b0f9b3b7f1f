package org.quorate.replica.worker;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** A process that stands beside one replica, and can be a round trip of 60 ms from all else. */
final class FarNetwork extends ForwardingNetwork {
  private static final Duration ONE_WAY = Duration.ofMillis(30);

  private final Pin beside;
  private final BooleanSupplier apart;

  FarNetwork(Network wire, Pin beside, BooleanSupplier apart) {
    super(wire);
    this.beside = beside;
    this.apart = apart;
  }

  private boolean isFar(Endpoint to) {
    return apart.getAsBoolean() && !to.pin().equals(beside);
  }

  private <T> CompletableFuture<T> carry(T message) {
    CompletableFuture<T> arrived = new CompletableFuture<>();
    after(ONE_WAY, () -> arrived.complete(message));
    return arrived;
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    return isFar(to)
        ? carry(request).thenCompose(_ -> super.send(to, request, timeout)).thenCompose(this::carry)
        : super.send(to, request, timeout);
  }

  @Override
  public void tell(Endpoint to, Request request) {
    if (isFar(to)) {
      after(ONE_WAY, () -> super.tell(to, request));
    } else {
      super.tell(to, request);
    }
  }
}
