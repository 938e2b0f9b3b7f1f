package org.quorate.election.standing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HexFormat;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.base.Require;
import org.quorate.election.SafeText;
import org.quorate.tlog.Sha256;

/** What the lines that people pass on have in common: a name, and then a checksum. */
final class Lines {
  /** Follows a line's own fields. Its one group is the name. */
  static final String END = "/([\\w.*+%-]{1,600})/[0-9a-f]{8}";

  private static final int MAX_NAME_BYTES = 200;

  private Lines() {}

  static String text(String fields, String name) {
    String body = fields + "/" + URLEncoder.encode(name, UTF_8);
    return body + "/" + HexFormat.of().formatHex(Sha256.of(body.getBytes(UTF_8)), 0, 4);
  }

  /** Takes a line out of any text, even if a mail program has broken it, and checks its sum. */
  static <T> T parse(
      String text,
      Pattern form,
      String start,
      Function<Matcher, T> read,
      Function<T, String> write) {
    Matcher parts = form.matcher(text.replaceAll("[\\h\\v\\p{Cf}>]", ""));
    Require.that(
        parts.find(), "this is not a whole line. Copy all of the one that starts with " + start);
    T value = read.apply(parts);
    Require.that(
        write.apply(value).equals(parts.group()),
        "this line has been changed. Copy the one that starts with " + start + " again.");
    return value;
  }

  static String name(String encoded) {
    return URLDecoder.decode(encoded, UTF_8);
  }

  static void requireName(String name) {
    Require.that(
        !name.isEmpty()
            && name.equals(name.strip())
            && name.getBytes(UTF_8).length <= MAX_NAME_BYTES
            && SafeText.spelled(name).equals(name),
        "a name has 1 to " + MAX_NAME_BYTES + " bytes of plain text.");
  }
}
