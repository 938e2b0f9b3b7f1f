package org.quorate.net;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.AwaitingRepair;
import org.quorate.base.Futures;
import org.quorate.base.Overloaded;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the requests of one port share: its handler, and what each counts for. */
final class Exchanges {
  /** A message of this size or less is never refused for its memory, so that voters get by. */
  static final int SMALL_BYTES = 16 << 10;

  /** What one request counts for, and one more piece of its body. */
  static final int STREAM_BYTES = 4 << 10;

  static final int CHUNK_BYTES = 128;

  /** The most that a file counts for while it is being sent. */
  static final int DOWNLOAD_BYTES = 256 << 10;

  static final Duration RETRY = Duration.ofMillis(200);

  private static final Logger LOG = LoggerFactory.getLogger(Exchanges.class);
  private static final Response PREFLIGHT =
      Response.bytes(204, new byte[0])
          .withHeader("access-control-allow-methods", "GET, POST")
          .withHeader("access-control-allow-headers", "content-type, range, shared")
          .withHeader("access-control-max-age", "7200");

  private final Supplier<ListenOptions> options;
  final Callers callers;
  private final Handler handler;

  Exchanges(ListenOptions options, Handler handler, Callers callers) {
    this(() -> options, handler, callers);
  }

  private Exchanges(Supplier<ListenOptions> options, Handler handler, Callers callers) {
    this.options = options;
    this.callers = callers;
    this.handler = handler;
  }

  ListenOptions options() {
    return options.get();
  }

  SharedPort.@Nullable Guest guest(String label) {
    return handler instanceof SharedPort shared ? shared.guest(label) : null;
  }

  /** For a connection that belongs to one guest. */
  Exchanges of(SharedPort.Guest guest) {
    return new Exchanges(
        guest::options,
        request -> guest.handle(request, request.path(), request.caller().pin()),
        callers);
  }

  /** Gives the handler's answer, or a refusal in place of its failure, on any thread. */
  void handle(Request request, Consumer<Response> reply) {
    CompletableFuture<Response> answer;
    try {
      boolean preflight =
          request.method().equals("OPTIONS") && !request.path().equals(Routes.HEALTH);
      answer = preflight ? PREFLIGHT.now() : handler.handle(request);
    } catch (RuntimeException e) {
      answer = CompletableFuture.failedFuture(e);
    }
    Futures.then(
        answer,
        (response, failure) -> reply.accept(response == null ? refusal(failure) : response));
  }

  private static Response refusal(@Nullable Throwable failure) {
    return switch (failure) {
      case Overloaded full -> Response.busy(RETRY, String.valueOf(full.getMessage()));
      case AwaitingRepair _ ->
          Response.busy(RETRY, "a damaged file awaits repair; try again shortly");
      case IllegalArgumentException bad -> Response.text(400, String.valueOf(bad.getMessage()));
      case null, default -> {
        LOG.error("a request handler failed", failure);
        yield Response.text(500, "internal error");
      }
    };
  }

  /** Gives each header of a response but its length. */
  void headers(Response response, BiConsumer<String, String> header) {
    response.forEachHeader(header);
    if (options().peers() == null) {
      header.accept(Response.ALLOW_ORIGIN, "*");
      if (response.status() != 200 || !response.headers().isEmpty()) {
        header.accept("access-control-expose-headers", "*");
      }
      if (response.status() != 200) {
        header.accept("x-content-type-options", "nosniff");
      }
    }
  }
}
