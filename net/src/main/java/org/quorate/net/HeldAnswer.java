package org.quorate.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;

/**
 * The body of a response that began with a beat: beats, then the real status and headers, then the
 * real body. An instance reads one such body up to the real one, in pieces of any size.
 */
public final class HeldAnswer {
  public static final String TYPE = "application/x-quorate-held";

  /** The head that goes out with the first beat. Its headers ask proxies not to gather the body. */
  static final Response OPENING =
      new Response(
          200, TYPE, new byte[0], Map.of("cache-control", "no-store", "x-accel-buffering", "no"));

  private static final String SEPARATOR = ": ";

  /** The status and headers of the real answer. */
  public record Head(int status, Map<String, String> headers) {}

  private enum Part {
    LENGTH,
    BEAT,
    STATUS,
    HEADERS
  }

  private final Consumer<byte[]> beats;
  private Part part = Part.LENGTH;
  private ByteBuffer field = ByteBuffer.allocate(1);
  private int status;

  public HeldAnswer(Consumer<byte[]> beats) {
    this.beats = beats;
  }

  public static byte[] beat(byte[] message) {
    return ByteBuffer.allocate(1 + message.length).put((byte) message.length).put(message).array();
  }

  /** What ends the beats. The real body follows it. */
  public static byte[] head(Response response) {
    StringBuilder lines = new StringBuilder();
    response.forEachHeader(
        (name, value) ->
            lines.append(name).append(SEPARATOR).append(value.replace('\n', ' ')).append('\n'));
    byte[] text = lines.toString().getBytes(UTF_8);
    return ByteBuffer.allocate(5 + text.length)
        .put((byte) 0)
        .putShort((short) response.status())
        .putShort((short) text.length)
        .put(text)
        .array();
  }

  /**
   * Gives the head once it is whole, and leaves the piece at the start of the real body. Until then
   * it takes the whole piece and gives null.
   *
   * @throws IllegalArgumentException if the head is malformed
   */
  public @Nullable Head read(ByteBuffer piece) {
    while (true) {
      int taken = Math.min(field.remaining(), piece.remaining());
      piece.get(field.array(), field.position(), taken);
      if (field.position(field.position() + taken).hasRemaining()) {
        return null;
      }
      switch (part) {
        case LENGTH -> {
          int length = Byte.toUnsignedInt(field.get(0));
          expect(length == 0 ? Part.STATUS : Part.BEAT, length == 0 ? 4 : length);
        }
        case BEAT -> {
          beats.accept(field.array());
          expect(Part.LENGTH, 1);
        }
        case STATUS -> {
          status = field.getChar(0);
          if (status < 200 || status > 599) {
            throw new Malformed("its held answer has the status " + status);
          }
          expect(Part.HEADERS, field.getChar(2));
        }
        case HEADERS -> {
          return new Head(status, headers(new String(field.array(), UTF_8)));
        }
      }
    }
  }

  /** The memory that it holds for the part that it is reading. */
  int pendingBytes() {
    return field.capacity();
  }

  private void expect(Part next, int bytes) {
    part = next;
    field = ByteBuffer.allocate(bytes);
  }

  private static Map<String, String> headers(String text) {
    Map<String, String> headers = new HashMap<>(4);
    for (int at = 0; at < text.length(); ) {
      int separator = text.indexOf(SEPARATOR, at);
      int end = text.indexOf('\n', at);
      if (separator <= at || end < separator) {
        throw new Malformed("its held answer has a malformed header");
      }
      headers.put(text.substring(at, separator), text.substring(separator + 2, end));
      at = end + 1;
    }
    return headers;
  }
}
