package org.quorate.wire;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.ContextInternal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads each request within its limits, hands it to the handler and writes the response. */
final class Exchanges {
  /** A body must arrive whole this soon after its headers. */
  static final Duration BODY_TIMEOUT = Duration.ofSeconds(10);

  /** Bodies that are still arriving, and responses not yet taken, may hold this much in all. */
  static final long MAX_BUFFERED_BYTES = 64 << 20;

  /** A message of this size or less is never refused for that reason, so that voters get by. */
  private static final int SMALL_BYTES = 16 << 10;

  /** Nor is one of a connection that holds less than this, so that none can shut others out. */
  private static final int SHARE_BYTES = 1 << 20;

  /** What the HTTP library keeps for one request, and for one more piece of its body. */
  static final int STREAM_BYTES = 4 << 10;

  private static final int CHUNK_BYTES = 128;

  /** The most that it reads ahead of a file that is being sent, rounded up. */
  static final int DOWNLOAD_BYTES = 256 << 10;

  /** The least that a file counts for, which bounds how many are open. */
  private static final int OPEN_FILE_BYTES = 16 << 10;

  /** A reader must take a large response this soon. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})-(\\d{1,18})?");
  private static final Logger LOG = LoggerFactory.getLogger(Exchanges.class);
  private static final Response PREFLIGHT =
      Response.bytes(204, new byte[0])
          .withHeader("access-control-allow-methods", "GET, POST")
          .withHeader("access-control-allow-headers", "content-type, range")
          .withHeader("access-control-max-age", "7200");

  private final ListenOptions options;
  private final Handler handler;
  private final Connections connections;
  private final AtomicLong arriving = new AtomicLong();
  private final AtomicLong leaving = new AtomicLong();

  Exchanges(ListenOptions options, Handler handler, Connections connections) {
    this.options = options;
    this.handler = handler;
    this.connections = connections;
  }

  void serve(Context loop, HttpServerRequest request) {
    Connections.Account account = connections.of(request.connection());
    if (account == null) {
      return;
    }
    try {
      new Exchange(loop, request, account, account.used(options.peers() != null)).read();
    } catch (SSLPeerUnverifiedException e) {
      request.connection().close();
    }
  }

  private static Response refusal(@Nullable Throwable failure) {
    return switch (failure) {
      case Overloaded full -> Response.busy(RETRY, String.valueOf(full.getMessage()));
      case IllegalArgumentException bad -> Response.text(400, String.valueOf(bad.getMessage()));
      case null, default -> {
        LOG.error("a request handler failed", failure);
        yield Response.text(500, "internal error");
      }
    };
  }

  private static int largeBytes(Response response) {
    return response.body().length > SMALL_BYTES ? response.body().length : 0;
  }

  private final class Exchange {
    private final Context loop;
    private final HttpServerRequest request;
    private final Connections.Account account;
    private final Caller caller;
    private long heldForRequest;
    private @Nullable Body body = new Body();
    private Cancel timer = () -> {};

    Exchange(Context loop, HttpServerRequest request, Connections.Account account, Caller caller) {
      this.account = account;
      this.loop = loop;
      this.request = request;
      this.caller = caller;
    }

    void read() {
      timer =
          Timers.after(
              loop,
              BODY_TIMEOUT,
              () -> refuse(Response.text(408, "the request took too long to arrive")));
      request.exceptionHandler(_ -> requestOver());
      request.handler(this::add);
      request.endHandler(_ -> dispatch());
      holdForRequest(STREAM_BYTES);
    }

    private void holdForRequest(long bytes) {
      heldForRequest += bytes;
      account.hold(bytes);
    }

    /** A refused request still holds its stream, until it ends or is reset. */
    private @Nullable Body requestOver() {
      account.release(heldForRequest);
      heldForRequest = 0;
      return stopReading();
    }

    private void add(Buffer chunk) {
      if (body == null) {
        return;
      }
      boolean wholeAtOnce =
          body.length() == 0
              && chunk.length() <= SMALL_BYTES
              && Integer.toString(chunk.length()).equals(request.getHeader("content-length"));
      body.add(chunk);
      long total = arriving.addAndGet(chunk.length());
      if (body.length() > options.maxBodyBytes()) {
        refuse(Response.text(413, "the body is over " + options.maxBodyBytes() + " bytes"));
      } else if (tooMuch(total) && !wholeAtOnce) {
        refuse(Response.busy(RETRY));
      } else {
        holdForRequest((long) CHUNK_BYTES + chunk.length());
      }
    }

    private boolean tooMuch(long buffered) {
      return buffered
          > (account.held() < SHARE_BYTES ? Connections.MAX_HELD_BYTES : MAX_BUFFERED_BYTES);
    }

    private @Nullable Body stopReading() {
      Body read = body;
      body = null;
      timer.cancel();
      if (read != null) {
        arriving.addAndGet(-read.length());
      }
      return read;
    }

    /** Answers before the body has ended. The client gets a moment to read the answer. */
    private void refuse(Response response) {
      if (stopReading() != null) {
        reply(response);
        Timers.after(
            loop,
            BODY_TIMEOUT,
            () -> {
              if (!request.isEnded()) {
                request.response().reset();
                requestOver();
              }
            });
      }
    }

    private void dispatch() {
      Body read = requestOver();
      if (read == null) {
        return;
      }
      if (request.method().equals(HttpMethod.OPTIONS)) {
        reply(PREFLIGHT);
        return;
      }
      String range = request.getHeader("range");
      Map<String, String> headers = range == null ? Map.of() : Map.of("range", range);
      try {
        Futures.then(
            handler.handle(
                new Request(
                    request.method().name(),
                    String.valueOf(request.path()),
                    read.bytes(),
                    headers,
                    caller)),
            (response, failure) -> reply(response == null ? refusal(failure) : response));
      } catch (RuntimeException e) {
        reply(refusal(e));
      }
    }

    /** A large answer counts from here, on its maker's thread, since the loop may be far behind. */
    private void reply(Response response) {
      if (account.closed()) {
        return;
      }
      if (largeBytes(response) > 0 && tooMuch(leaving.get())) {
        reply(Response.busy(RETRY));
        return;
      }
      leaving.addAndGet(largeBytes(response));
      account.hold(largeBytes(response));
      ((ContextInternal) loop).emit(response, this::write);
    }

    private void write(Response response) {
      HttpServerResponse out = request.response();
      int length = response.body().length;
      int large = largeBytes(response);
      account.release(large);
      if (account.closed() || out.closed() || out.ended()) {
        leaving.addAndGet(-large);
        return;
      }
      out.setStatusCode(response.status()).putHeader("content-type", response.type());
      response.headers().forEach(out::putHeader);
      if (options.peers() == null) {
        out.putHeader("access-control-allow-origin", "*");
        if (response.status() != 200) {
          out.putHeader("access-control-expose-headers", "*");
          out.putHeader("x-content-type-options", "nosniff");
        }
      }
      if (response.file() != null) {
        writeFile(out, response.file());
      } else if (large > 0) {
        Cancel stuck = Timers.after(loop, WRITE_TIMEOUT, request.connection()::close);
        holdUntil(out.end(Buffer.buffer(response.body())), length)
            .onComplete(
                _ -> {
                  stuck.cancel();
                  leaving.addAndGet(-large);
                });
      } else {
        holdUntil(out.end(Buffer.buffer(response.body())), length);
      }
    }

    private Future<Void> holdUntil(Future<Void> sent, long bytes) {
      account.hold(STREAM_BYTES + bytes);
      return sent.andThen(_ -> account.release(STREAM_BYTES + bytes));
    }

    private void writeFile(HttpServerResponse out, Path file) {
      long size = file.toFile().length();
      long from = 0;
      long to = size;
      String range = request.getHeader("range");
      Matcher asked = RANGE.matcher(range == null ? "" : range);
      if (asked.matches()) {
        from = Long.parseLong(asked.group(1));
        to = asked.group(2) == null ? size : Math.min(size, Long.parseLong(asked.group(2)) + 1);
        if (from >= to) {
          holdUntil(out.setStatusCode(416).putHeader("content-range", "bytes */" + size).end(), 0);
          return;
        }
        out.setStatusCode(206)
            .putHeader("content-range", "bytes " + from + "-" + (to - 1) + "/" + size);
      }
      long held = Math.clamp(to - from, OPEN_FILE_BYTES, DOWNLOAD_BYTES);
      holdUntil(out.sendFile(file.toAbsolutePath().toString(), from, to - from), held)
          .onFailure(_ -> out.reset());
    }
  }
}
