package org.quorate.mail;

import java.text.Bidi;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a code, a link, an id or a phone number in its own order among right-to-left words. There a
 * reader's program lays out groups of digits from the right, unless a left-to-right letter comes
 * before them. An invisible mark is such a letter, and works in plain text and in HTML alike.
 */
final class ReadingOrder {
  /** The left-to-right mark. Voting ignores it in a code or a link that is pasted. */
  static final String MARK = "\u200e";

  private static final Pattern LINE = Pattern.compile("\\V++");

  private ReadingOrder() {}

  static boolean hasRightToLeft(String text) {
    return Bidi.requiresBidi(text.toCharArray(), 0, text.length());
  }

  /** Marks each line that has no right-to-left letter of its own. */
  static String kept(String value) {
    return LINE.matcher(value).replaceAll(line -> Matcher.quoteReplacement(keptLine(line.group())));
  }

  private static String keptLine(String line) {
    if (line.isBlank() || hasRightToLeft(line)) {
      return line;
    }
    // A last "/" would jump to the other end. The space keeps the mark out of a link.
    boolean endsWell = Character.isLetterOrDigit(line.codePointBefore(line.length()));
    return MARK + line + (endsWell ? "" : " " + MARK);
  }
}
