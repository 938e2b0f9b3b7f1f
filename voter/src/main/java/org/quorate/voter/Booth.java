package org.quorate.voter;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.Definition;
import org.quorate.reader.Endpoints;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Network;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/**
 * The only way from a voter's code to the authorities. It relays over pinned TLS, and keeps nothing
 * of what passes: its only memory is each server's public nonce.
 */
final class Booth {

  /** Servers accept a nonce for 60 s. A fresh one is fetched ahead, so no voter waits for it. */
  private static final long REFRESH_NANOS = Duration.ofSeconds(20).toNanos();

  private static final long EXPIRY_NANOS = Duration.ofSeconds(50).toNanos();

  /** Resends of a later step that was shed. The last comes over 3 s after the first. */
  private static final int MAX_RESENDS = 7;

  private record Nonce(byte[] bytes, long fetched) {}

  private final Definition definition;
  private final Network network;
  private final Window window = new Window();
  private final Map<Endpoint, Nonce> nonces;
  private final Map<Endpoint, CompletableFuture<byte[]>> fetching;

  Booth(Definition definition, Network network) {
    this(definition, network, new ConcurrentHashMap<>());
  }

  private Booth(Definition definition, Network network, Map<Endpoint, Nonce> nonces) {
    this.definition = definition;
    this.network = network;
    this.nonces = nonces;
    this.fetching = new ConcurrentHashMap<>();
  }

  /** A booth with other connections and the same nonces. */
  Booth over(Network other) {
    return new Booth(definition, other, nonces);
  }

  static boolean isBusy(Response response) {
    return response.status() == 503 || response.status() == 429;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A refresh ahead of time may fail unseen.
  CompletableFuture<byte[]> nonce(int authority, int member) {
    Endpoint server = Endpoints.server(definition, authority, member);
    Nonce known = nonces.get(server);
    long now = System.nanoTime();
    if (known == null || now - known.fetched() > EXPIRY_NANOS) {
      return fetch(server);
    }
    if (now - known.fetched() > REFRESH_NANOS) {
      fetch(server);
    }
    return CompletableFuture.completedFuture(known.bytes());
  }

  /** Takes the nonce that a server sent in place of one that it refused. */
  byte[] replaceNonce(int authority, int member, Response refusal) {
    return remember(Endpoints.server(definition, authority, member), refusal.body());
  }

  Window.Pass pass() {
    return window.pass();
  }

  /** One request, sent once. */
  CompletableFuture<Response> send(
      int authority, int member, String path, byte[] body, long timeoutNanos) {
    return network.send(
        Endpoints.server(definition, authority, member),
        Request.post(path, body),
        Duration.ofNanos(timeoutNanos));
  }

  /**
   * One request, sent again while the server says that it is busy and so has changed nothing.
   * Cancelling the future stops the resends.
   */
  CompletableFuture<Response> sendUntilServed(
      int authority, int member, String path, byte[] body, long timeoutNanos) {
    CompletableFuture<Response> served = new CompletableFuture<>();
    resend(() -> send(authority, member, path, body, timeoutNanos), served, 0);
    return served;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach `served`.
  private void resend(
      Supplier<CompletableFuture<Response>> request,
      CompletableFuture<Response> served,
      int resends) {
    if (served.isDone()) {
      return;
    }
    request
        .get()
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                served.completeExceptionally(failure);
              } else if (isBusy(response) && resends < MAX_RESENDS) {
                long pause = Timing.afterFailure(resends, response.retryAfter());
                network.after(Duration.ofNanos(pause), () -> resend(request, served, resends + 1));
              } else {
                served.complete(response);
              }
            });
  }

  /** Voters who need the same server's nonce at the same moment share one request. */
  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach `mine`.
  private CompletableFuture<byte[]> fetch(Endpoint server) {
    CompletableFuture<byte[]> mine = new CompletableFuture<>();
    CompletableFuture<byte[]> running = fetching.putIfAbsent(server, mine);
    if (running != null) {
      return running;
    }
    network
        .send(server, Request.get("/nonce"), Duration.ofNanos(Timing.AUTHORITY_REQUEST))
        .thenApply(reply -> remember(server, reply.status() == 200 ? reply.body() : new byte[0]))
        .whenComplete(
            (nonce, failure) -> {
              fetching.remove(server);
              if (failure == null) {
                mine.complete(nonce);
              } else {
                mine.completeExceptionally(failure);
              }
            });
    return mine;
  }

  private byte[] remember(Endpoint server, byte[] nonce) {
    if (nonce.length != BoothRequest.NONCE_BYTES) {
      throw new IllegalArgumentException(server + " sent no nonce");
    }
    nonces.put(server, new Nonce(nonce, System.nanoTime()));
    return nonce;
  }
}
