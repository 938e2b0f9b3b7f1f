package org.quorate.mail;

import java.util.Locale;
import java.util.regex.Pattern;

/** One member's mail or letter. */
record MessageText(Locale language, String subject, String body) {
  /** Such as the NUL that a fixed-width export leaves, for which some servers refuse a message. */
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\t\\r\\n]]");

  MessageText {
    body = printable(body);
  }

  static String printable(String text) {
    return CONTROL.matcher(text).replaceAll("");
  }
}
