package org.quorate.net;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request. Header names are in lower case, and the path has no query.
 *
 * @param progress null unless the request is watched; see {@link #untilStalled}
 * @param longestAnswer in bytes; see {@link #allowingAnswerOf}
 */
public record Request(
    String method,
    String path,
    byte[] body,
    Map<String, String> headers,
    Caller caller,
    @Nullable Progress progress,
    int longestAnswer,
    Heartbeats hold,
    Entrance entrance) {
  /** With the value 1, it tells a server to keep the connection, which serves many members. */
  public static final String SHARED = "shared";

  /** A short text that one node has another remember. */
  public static final String MARK = "mark";

  /** The header in which a worker tells its sequencer its load. */
  public static final String WORKER_LOAD = "worker-load";

  static final String RANGE = "range";

  /** The only headers that a server gives to its handler. */
  static final List<String> HANDED_ON = List.of(RANGE, MARK, WORKER_LOAD);

  /**
   * The bytes of answer that a request takes unless it asks for more: enough for any proof or
   * evidence.
   */
  public static final int USUAL_ANSWER = 512 << 10;

  /** The most that it may ask for: above the largest entry bundle. */
  public static final int LONGEST_ANSWER = 17 << 20;

  /** How long an answer may stand still, and who hears of each piece. */
  public record Progress(Duration silence, IntConsumer listener) {}

  private static final byte[] EMPTY = new byte[0];

  public Request(
      String method, String path, byte[] body, Map<String, String> headers, Caller caller) {
    this(method, path, body, headers, caller, null, USUAL_ANSWER, new Heartbeats(), Entrance.SIDE);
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
    return new Request(method, path, body, more, caller, progress, longestAnswer, hold, entrance);
  }

  public Request withBody(byte[] other) {
    return new Request(
        method, path, other, headers, caller, progress, longestAnswer, hold, entrance);
  }

  /** Lets the answer be longer than usual. One that is longer still is treated as no answer. */
  public Request allowingAnswerOf(long bytes) {
    int longest = Math.clamp(bytes, USUAL_ANSWER, LONGEST_ANSWER);
    return new Request(method, path, body, headers, caller, progress, longest, hold, entrance);
  }

  /**
   * Fails the request before its time-out, once it has made no progress for so long. Progress is 4
   * KiB more of this answer, or of answers asked for earlier on the same connection.
   */
  public Request untilStalled(Duration silence) {
    return untilStalled(silence, _ -> {});
  }

  /** The same, and tells an event loop's listener the size of each piece of the answer. */
  public Request untilStalled(Duration silence, IntConsumer listener) {
    Progress watch = new Progress(silence, listener);
    return new Request(method, path, body, headers, caller, watch, longestAnswer, hold, entrance);
  }

  /** The same request, with a hold that the client keeps. A hold serves one sending. */
  public Request withHold(Heartbeats own) {
    return new Request(method, path, body, headers, caller, progress, longestAnswer, own, entrance);
  }

  /** If the request has to make a connection, that asks to be let in this way. */
  public Request through(Entrance way) {
    return new Request(method, path, body, headers, caller, progress, longestAnswer, hold, way);
  }

  boolean watched() {
    return progress != null;
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
