package org.quorate.wire;

import java.util.HashMap;
import java.util.Map;

/** An HTTP request. Header names are in lower case, and the path has no query. */
public record Request(
    String method, String path, byte[] body, Map<String, String> headers, Caller caller) {
  private static final byte[] EMPTY = new byte[0];

  public static Request get(String path) {
    return new Request("GET", path, EMPTY, Map.of(), Caller.NONE);
  }

  public static Request post(String path, byte[] body) {
    return new Request("POST", path, body, Map.of(), Caller.NONE);
  }

  public Request withHeader(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new Request(method, path, body, more, caller);
  }

  public Request withBody(byte[] other) {
    return new Request(method, path, other, headers, caller);
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
