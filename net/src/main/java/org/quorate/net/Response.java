package org.quorate.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Content;
import org.quorate.base.Json;

/**
 * An HTTP response. Header names are in lower case.
 *
 * @param content on a server, what to stream in place of the body; a Range header is honoured
 */
public record Response(
    int status, String type, byte[] body, Map<String, String> headers, @Nullable Content content) {
  public static final String BINARY = "application/octet-stream";
  public static final String TEXT = "text/plain; charset=utf-8";
  public static final String JSON = "application/json";

  /** Retry-After counts whole seconds, which is too coarse for shedding load. */
  static final String RETRY_AFTER_MS = "retry-after-ms";

  static final String ALLOW_ORIGIN = "access-control-allow-origin";

  private static final String CONNECTION = "connection";
  private static final String NO_ROOM = "busy; try again shortly";

  /** The transport sets these itself. A response that was received has some among its headers. */
  private static final Set<String> NOT_PASSED_ON =
      Set.of("content-type", "content-length", ALLOW_ORIGIN, CONNECTION);

  public Response(int status, String type, byte[] body, Map<String, String> headers) {
    this(status, type, body, headers, null);
  }

  public static Response ok(byte[] body) {
    return bytes(200, body);
  }

  public static Response bytes(int status, byte[] body) {
    return new Response(status, BINARY, body, Map.of());
  }

  public static Response text(int status, String message) {
    return new Response(status, TEXT, message.getBytes(UTF_8), Map.of());
  }

  public static Response json(Object value) {
    return new Response(200, JSON, Json.MAPPER.writeValueAsBytes(value), Map.of());
  }

  public static Response ofFile(Path file) {
    return of(Content.of(file));
  }

  /** A piece that cannot be read ends the answer as a failure. */
  public static Response of(Content content) {
    return new Response(200, BINARY, new byte[0], Map.of(), content);
  }

  /** 503 with a hint of when to come back. */
  public static Response busy(Duration retryAfter) {
    return busy(retryAfter, NO_ROOM);
  }

  public static Response busy(Duration retryAfter, String why) {
    long millis = retryAfter.toMillis();
    return text(503, why)
        .withHeader("retry-after", Long.toString(Math.ceilDiv(millis, 1000)))
        .withHeader(RETRY_AFTER_MS, Long.toString(millis));
  }

  /** Whether this is {@link #busy(Duration)}: the server is well, but has no room just now. */
  public boolean saysNoRoom() {
    return status == 503 && Arrays.equals(body, NO_ROOM.getBytes(UTF_8));
  }

  /** Has a stranger's connection closed after this answer, unless it carries other requests. */
  public Response thenClose() {
    return withHeader(CONNECTION, "close");
  }

  boolean closes() {
    return "close".equals(headers.get(CONNECTION));
  }

  /** Gives its type, and the headers that are meant for the client. */
  void forEachHeader(BiConsumer<String, String> header) {
    header.accept("content-type", type);
    headers.forEach(
        (name, value) -> {
          if (!NOT_PASSED_ON.contains(name)) {
            header.accept(name, value);
          }
        });
  }

  public Response withHeader(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new Response(status, type, body, more, content);
  }

  /** The server's retry hint, or zero. It is the server's word: cap it before waiting. */
  public Duration retryAfter() {
    return Duration.ofMillis(millis(RETRY_AFTER_MS));
  }

  /** The milliseconds that a header gives, or 0 if it is missing or is no such number. */
  public int millis(String header) {
    try {
      return Math.max(0, Integer.parseInt(headers.getOrDefault(header, "0")));
    } catch (NumberFormatException e) {
      return 0;
    }
  }

  public String text() {
    return new String(body, UTF_8);
  }

  /** This response, as a handler returns one that is ready. */
  public CompletableFuture<Response> now() {
    return CompletableFuture.completedFuture(this);
  }

  @Override
  public String toString() {
    return "HTTP " + status + " with " + body.length + " bytes";
  }
}
