package org.quorate.boardclient.reading;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/**
 * Knows a page for people, which some hosts send with status 200 when they lack a file or are out
 * of order. A host's content type would not tell, since the record's files have no endings.
 */
public final class WebPage {
  /** Enough of an answer to tell by. */
  static final int START_BYTES = 256;

  private static final Pattern START =
      Pattern.compile(
          "\\x{feff}?\\s*(<!--.*?-->\\s*)?<(!doctype html|html[\\s>])",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private WebPage() {}

  public static boolean is(byte[] answer) {
    return START
        .matcher(new String(answer, 0, Math.min(answer.length, START_BYTES), UTF_8))
        .lookingAt();
  }
}
