package org.quorate.net;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request. Header names are in lower case, and the path has no query.
 *
 * @param progress null unless the request is patient; see {@link #untilStalled}
 */
public record Request(
    String method,
    String path,
    byte[] body,
    Map<String, String> headers,
    Caller caller,
    @Nullable IntConsumer progress,
    Hold hold) {
  /** With the value 1, it tells a server to keep the connection, which serves many members. */
  public static final String SHARED = "shared";

  private static final byte[] EMPTY = new byte[0];

  public Request(
      String method, String path, byte[] body, Map<String, String> headers, Caller caller) {
    this(method, path, body, headers, caller, null, new Hold());
  }

  public static Request get(String path) {
    return new Request("GET", path, EMPTY, Map.of(), Caller.NONE);
  }

  public static Request post(String path, byte[] body) {
    return new Request("POST", path, body, Map.of(), Caller.NONE);
  }

  public Request withHeader(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new Request(method, path, body, more, caller, progress, hold);
  }

  public Request withBody(byte[] other) {
    return new Request(method, path, other, headers, caller, progress, hold);
  }

  /**
   * Makes the time-out count from the last progress instead of the start. Progress is 4 KiB more of
   * this answer, or of answers asked for earlier on the same connection.
   */
  public Request untilStalled() {
    return untilStalled(_ -> {});
  }

  /**
   * As {@link #untilStalled()}, and tells an event loop's listener the size of each piece of the
   * answer. Cancelling such a request's future stops the transfer.
   */
  public Request untilStalled(IntConsumer listener) {
    return new Request(method, path, body, headers, caller, listener, hold);
  }

  /** The same request, with a hold that the client keeps. A hold serves one sending. */
  public Request withHold(Hold own) {
    return new Request(method, path, body, headers, caller, progress, own);
  }

  boolean patient() {
    return progress != null;
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
