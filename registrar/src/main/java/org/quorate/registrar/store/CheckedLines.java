package org.quorate.registrar.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.quorate.base.Checksum;

/** The lines of a {@link Register}: fields that each end with a tab, then a CRC-32C in hex. */
public final class CheckedLines {
  private static final int CHECK_CHARS = 8;

  /** Far longer than any row of a member list. */
  private static final int MAX_LINE_BYTES = 4 << 20;

  /** Takes each line, with no fields if it is damaged. */
  public interface Visitor {
    void visit(long offset, List<String> fields) throws IOException;
  }

  private CheckedLines() {}

  /** A line without its check. A tab or line break inside a field becomes a space. */
  public static byte[] body(String kind, List<String> fields) {
    StringBuilder text = new StringBuilder(kind).append('\t');
    fields.forEach(field -> text.append(field.replace('\t', ' ').replace('\n', ' ')).append('\t'));
    return text.toString().getBytes(UTF_8);
  }

  public static boolean areStoredAlike(List<String> fields, List<String> others) {
    return Arrays.equals(body("", fields), body("", others));
  }

  /** For a field that must keep its line breaks, as a postal address must. */
  public static String escape(String field) {
    return field.replace("%", "%25").replace("\n", "%0A");
  }

  public static List<String> unescape(List<String> fields) {
    List<String> plain = new ArrayList<>(fields);
    plain.replaceAll(field -> field.replace("%0A", "\n").replace("%25", "%"));
    return plain;
  }

  public static byte[] encode(String kind, List<String> fields) {
    byte[] body = body(kind, fields);
    ByteBuffer line = ByteBuffer.allocate(body.length + CHECK_CHARS + 1);
    return line.put(body).put(check(body, 0, body.length)).put((byte) '\n').array();
  }

  /** The fields of one line, or none if it is damaged. */
  public static List<String> decode(byte[] line) {
    return fields(line, 0, line.length - 1);
  }

  /** Reads every whole line, and returns where they end. What follows is a torn write. */
  public static long read(FileChannel file, Visitor visitor) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_LINE_BYTES);
    byte[] bytes = buffer.array();
    long offset = 0;
    while (file.read(buffer, offset + buffer.position()) > 0) {
      int start = 0;
      for (int at = 0; at < buffer.position(); at++) {
        if (bytes[at] == '\n') {
          visitor.visit(offset + start, fields(bytes, start, at));
          start = at + 1;
        }
      }
      offset += start;
      buffer.flip().position(start).compact();
    }
    if (!buffer.hasRemaining()) {
      visitor.visit(offset, List.of());
    }
    return offset;
  }

  private static List<String> fields(byte[] bytes, int from, int to) {
    int body = to - CHECK_CHARS;
    if (body <= from || !Arrays.equals(bytes, body, to, check(bytes, from, body), 0, CHECK_CHARS)) {
      return List.of();
    }
    return Arrays.asList(new String(bytes, from, body - 1 - from, UTF_8).split("\t", -1));
  }

  private static byte[] check(byte[] bytes, int from, int to) {
    return HexFormat.of().toHexDigits(Checksum.of(bytes, from, to)).getBytes(US_ASCII);
  }
}
