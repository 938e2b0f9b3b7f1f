package org.quorate.tlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import java.util.List;
import org.quorate.base.Malformed;

/** The strict text forms that the formats share. Each value has exactly one spelling. */
final class StrictText {
  private StrictText() {}

  /** The lines of UTF-8 text that ends in a newline and has no other control character. */
  static List<String> lines(byte[] bytes, int maxBytes, String what) {
    if (bytes.length > maxBytes) {
      throw new Malformed(what + " is over the limit of " + maxBytes + " bytes");
    }
    if (bytes.length == 0 || bytes[bytes.length - 1] != '\n') {
      throw new Malformed(what + " does not end with a newline");
    }
    for (byte b : bytes) {
      if (b >= 0 && b < ' ' && b != '\n') {
        throw new Malformed(what + " holds a control character");
      }
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString().lines().toList();
    } catch (CharacterCodingException e) {
      throw new Malformed(what + " is not UTF-8", e);
    }
  }

  /** What follows {@code name} and a space on line {@code index}. */
  static String field(List<String> lines, int index, String name) {
    if (index >= lines.size() || !lines.get(index).startsWith(name + " ")) {
      throw new Malformed("line " + (index + 1) + " should start with " + name);
    }
    return lines.get(index).substring(name.length() + 1);
  }

  static long decimal(String text) {
    try {
      long value = Long.parseLong(text);
      if (value >= 0 && Long.toString(value).equals(text)) {
        return value;
      }
    } catch (NumberFormatException e) {
      throw new Malformed("a number is not plain decimal", e);
    }
    throw new Malformed("a number is not plain decimal");
  }

  static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  static byte[] fromBase64(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new Malformed("a value is not base64", e);
    }
    if (!base64(bytes).equals(text)) {
      throw new Malformed("base64 is not in its padded, canonical form");
    }
    return bytes;
  }

  static Hash hash(String base64) {
    return Hash.wrap(fromBase64(base64));
  }
}
