package org.quorate.voter.terminal;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.group.Point;

/** What a device shows to the one that checks it. The page's {@code check-link.ts} is its twin. */
public sealed interface CheckLink {
  /** A disclosure's scalar, and the tag of its encryption. */
  int BYTES_BESIDE_ANSWERS = 32 + 16;

  Pattern FORM = Pattern.compile("#(mark|disclosure)-([0-9a-f]++)$");

  /** It follows the checker's address. */
  String fragment();

  /** {@code claimed} is the first device's word for her index. It serves only to notice a typo. */
  record Mark(Point point, int claimed) implements CheckLink {
    @Override
    public String fragment() {
      HexFormat hex = HexFormat.of();
      return "#mark-" + hex.formatHex(point.encode()) + hex.toHexDigits(claimed);
    }
  }

  record Disclosure(byte[] encrypted) implements CheckLink {
    @Override
    public String fragment() {
      return "#disclosure-" + HexFormat.of().formatHex(encrypted);
    }
  }

  /**
   * Empty unless the text ends in a whole link, for a ballot of so many answers.
   *
   * @throws IllegalArgumentException if a whole mark is no point
   */
  static Optional<CheckLink> read(String text, int answers) {
    Matcher found = FORM.matcher(text.replaceAll("\\s", ""));
    if (!found.find() || found.group(2).length() % 2 != 0) {
      return Optional.empty();
    }
    byte[] bytes = HexFormat.of().parseHex(found.group(2));
    if (found.group(1).equals("disclosure")) {
      boolean isWhole = bytes.length == BYTES_BESIDE_ANSWERS + Math.ceilDiv(answers, Byte.SIZE);
      return isWhole ? Optional.of(new Disclosure(bytes)) : Optional.empty();
    }
    if (bytes.length != Point.BYTES + Integer.BYTES) {
      return Optional.empty();
    }
    Point point = Point.decode(Arrays.copyOf(bytes, Point.BYTES));
    return Optional.of(new Mark(point, ByteBuffer.wrap(bytes).getInt(Point.BYTES)));
  }
}
