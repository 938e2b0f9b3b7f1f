package org.quorate.operations;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** Asks a node again while it ignores connections or closes them, as an overloaded one does. */
final class OverloadRetry {
  /** As long as a member waits for an answer. */
  static final Duration TIMEOUT = Duration.ofSeconds(8);

  /** She may wait that long for each of her connection, her handshake and her answer. */
  static final Duration FROM_AFAR = TIMEOUT.multipliedBy(3);

  private static final Duration PATIENCE = Duration.ofSeconds(4);
  private static final Duration SOON = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofMillis(150);

  /** How the system says that it has no route, or cannot look up a name. */
  private static final Pattern NO_WAY =
      Pattern.compile("is unreachable|No route|not known|resolution|resolve");

  private final Network network;
  private final Duration timeout;
  private final Duration patience;
  private volatile boolean heardSoon;

  OverloadRetry(Network network, Duration timeout) {
    this(network, timeout, PATIENCE);
  }

  /** It asks again for as long as its {@code patience}. */
  OverloadRetry(Network network, Duration timeout, Duration patience) {
    this.patience = patience;
    this.network = network;
    this.timeout = timeout;
  }

  Duration timeout() {
    return timeout;
  }

  /** Whether anything has answered or refused so soon that this machine's link cannot be long. */
  boolean heardSoon() {
    return heardSoon;
  }

  /** Whether a request ended with the node still turning connections away. */
  static boolean foundBusy(Throwable failure) {
    return Futures.cause(failure) instanceof Unreachable e && e.dropped();
  }

  /** Whether a request could not leave this machine, or found no way to the address. */
  static boolean foundNoWay(Throwable failure) {
    return Futures.cause(failure) instanceof Unreachable e
        && (e.local() || NO_WAY.matcher(String.valueOf(e.getMessage())).find());
  }

  /** Whether a request ended with no sign of anything at the address. */
  static boolean wasIgnored(Throwable failure) {
    return Futures.cause(failure) instanceof Unreachable e && e.ignored();
  }

  CompletableFuture<Response> get(Endpoint node, String path) {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    knock(node, Request.get(path), System.nanoTime() + patience.toNanos(), null, answer);
    return answer;
  }

  private void knock(
      Endpoint node,
      Request request,
      long until,
      @Nullable Throwable earlier,
      CompletableFuture<Response> answer) {
    long sent = System.nanoTime();
    var _ =
        network
            .send(node, request, timeout)
            .whenComplete(
                (_, failure) -> {
                  if ((failure == null || !wasIgnored(failure))
                      && System.nanoTime() - sent < SOON.toNanos()) {
                    heardSoon = true;
                  }
                })
            .thenAccept(answer::complete)
            .exceptionally(
                failure -> {
                  // Slowness from a node that has just closed a connection is the same overload.
                  Throwable why = wasIgnored(failure) && earlier != null ? earlier : failure;
                  if ((foundBusy(why) || wasIgnored(why)) && System.nanoTime() - until < 0) {
                    network.after(PAUSE, () -> knock(node, request, until, why, answer));
                  } else {
                    answer.completeExceptionally(why);
                  }
                  return null;
                });
  }
}
