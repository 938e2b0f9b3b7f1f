package org.quorate.client.casting;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.client.reading.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;

/**
 * The only way from a voter's code to the authorities' servers, over one set of connections. It
 * keeps nothing of what passes, but for how long it took.
 */
final class Servers {
  /** Resends of a later step that was shed. The last comes over 3 s after the first. */
  private static final int MAX_RESENDS = 7;

  private final Directory network;
  private final SessionWindow window = new SessionWindow();

  /** Null at home, where there is no later voter to spare. */
  private final @Nullable SlowServers slow;

  private final MedianTime pace;

  Servers(Directory network) {
    this(network, new SlowServers(), new MedianTime(SessionTiming.NEXT_SERVER));
  }

  private Servers(Directory network, @Nullable SlowServers slow, MedianTime pace) {
    this.network = network;
    this.slow = slow;
    this.pace = pace;
  }

  /** For one member, on her own connections. */
  static Servers atHome(Directory network) {
    return new Servers(network, null, new MedianTime(SessionTiming.NEXT_SERVER));
  }

  /** Other connections, and the same measures. */
  Servers over(Directory other) {
    return new Servers(other, slow, pace);
  }

  Directory directory() {
    return network;
  }

  /** An authority's servers, as far as this client knows. */
  List<Endpoint> of(int authority) {
    return network.book().servers(authority);
  }

  static boolean isBusy(Response response) {
    return response.status() == 503 || response.status() == 429;
  }

  SessionWindow.Pass pass() {
    return window.pass();
  }

  /** How long exchanges with authorities take here just now. */
  MedianTime pace() {
    return pace;
  }

  /** An authority's servers from the one at {@code turn} on, with those that are avoided last. */
  List<Endpoint> inOrder(int authority, long turn) {
    List<Endpoint> all = of(authority);
    if (all.size() == 1) {
      return all;
    }
    List<Endpoint> turned = new ArrayList<>(all);
    Collections.rotate(turned, -Math.floorMod(turn, all.size()));
    List<Endpoint> avoided = turned.stream().filter(this::avoids).toList();
    turned.removeAll(avoided);
    turned.addAll(avoided);
    return turned;
  }

  /** Whether every server of an authority has lately kept voters here waiting. */
  boolean avoids(int authority) {
    for (Endpoint server : of(authority)) {
      if (!avoids(server)) {
        return false;
      }
    }
    return true;
  }

  /** Whether an authority keeps voters here waiting, though it answers the other authorities. */
  boolean needsRelay(int authority) {
    return slow != null && avoids(authority) && !slow.isReported(of(authority).getFirst());
  }

  void keptWaiting(Endpoint server) {
    if (slow != null) {
      slow.keptWaiting(server, false);
    }
  }

  void reportedSilent(int authority) {
    if (slow != null) {
      for (Endpoint server : of(authority)) {
        slow.keptWaiting(server, true);
      }
    }
  }

  /** One request, sent once. */
  CompletableFuture<Response> send(Endpoint to, Request request, long timeoutNanos) {
    return network.send(to, request, Duration.ofNanos(timeoutNanos));
  }

  /**
   * One request, sent again while the server says that it is busy and so has changed nothing.
   * Cancelling the future abandons it.
   */
  CompletableFuture<Response> sendUntilServed(Endpoint to, Request request, long timeoutNanos) {
    CompletableFuture<Response> served = new CompletableFuture<>();
    resend(to, request, timeoutNanos, served, 0);
    return served;
  }

  private void resend(
      Endpoint to, Request request, long timeout, CompletableFuture<Response> served, int resends) {
    if (served.isDone()) {
      return;
    }
    CompletableFuture<Response> sent = send(to, request, timeout);
    Futures.then(served, (_, _) -> sent.cancel(false));
    Futures.then(
        sent,
        (response, failure) -> {
          if (response == null) {
            served.completeExceptionally(failure);
          } else if (isBusy(response) && resends < MAX_RESENDS) {
            network.after(
                Duration.ofNanos(RetryTiming.afterFailure(resends, response.retryAfter())),
                () -> resend(to, request, timeout, served, resends + 1));
          } else {
            served.complete(response);
          }
        });
  }

  private boolean avoids(Endpoint server) {
    return slow != null && slow.avoids(server, network, pace.silence());
  }
}
