package org.quorate.organiser;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Pattern;

/** Shows people's text as text, wherever it goes, and numbers and times in one way. */
public final class Text {
  /** Control characters, and those that reorder what a terminal shows. */
  private static final Pattern HIDDEN =
      Pattern.compile("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069\\u2028\\u2029]");

  /** What makes a spreadsheet run a cell, also after blanks and in its full-width form. */
  private static final Pattern FORMULA =
      Pattern.compile("[\\t\\r\\n]|[\\s\\p{Z}]*[-=+@\\uFF0D\\uFF1D\\uFF0B\\uFF20]");

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("EEE d MMM uuuu HH:mm:ss", Locale.ENGLISH);

  private Text() {}

  /** For a terminal: one line, with each hidden character spelled out. */
  public static String plain(String text) {
    return HIDDEN
        .matcher(text)
        .replaceAll(
            hidden ->
                hidden.group().equals("\n")
                    ? " "
                    : "<U+%04X>".formatted((int) hidden.group().charAt(0)));
  }

  /** For a CSV cell: an apostrophe goes before text that a spreadsheet would run. */
  static String cell(String text) {
    return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
  }

  /** For HTML content and quoted attributes. */
  static String html(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;")
        .replace("'", "&#39;");
  }

  static String count(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** A share in per cent, to one decimal place. */
  static String percent(long part, long whole) {
    return String.format(Locale.ROOT, "%.1f", whole == 0 ? 0 : 100.0 * part / whole);
  }

  static String turnout(long ballots, long members) {
    return "%s of %s members (%s%%)"
        .formatted(count(ballots), count(members), percent(ballots, members));
  }

  /** A time in the election's zone and in UTC. */
  static String time(Instant time, ZoneId zone) {
    return "%s %s = %s UTC"
        .formatted(
            TIME.format(time.atZone(zone)), zone.getId(), TIME.format(time.atZone(ZoneOffset.UTC)));
  }
}
