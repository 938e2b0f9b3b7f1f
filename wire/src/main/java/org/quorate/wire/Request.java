package org.quorate.wire;

import java.util.HashMap;
import java.util.Map;

/**
 * An HTTP request. Header names are in lower case, and the path has no query.
 *
 * @param patient see {@link #untilStalled}
 */
public record Request(
    String method,
    String path,
    byte[] body,
    Map<String, String> headers,
    Caller caller,
    boolean patient) {
  private static final byte[] EMPTY = new byte[0];

  public Request(
      String method, String path, byte[] body, Map<String, String> headers, Caller caller) {
    this(method, path, body, headers, caller, false);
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
    return new Request(method, path, body, more, caller, patient);
  }

  public Request withBody(byte[] other) {
    return new Request(method, path, other, headers, caller, patient);
  }

  /**
   * Makes the time-out count from the last progress instead of the start. Progress is 4 KiB more of
   * this answer, or of answers asked for earlier on the same connection.
   */
  public Request untilStalled() {
    return new Request(method, path, body, headers, caller, true);
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
