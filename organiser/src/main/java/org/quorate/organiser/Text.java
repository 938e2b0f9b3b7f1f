package org.quorate.organiser;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Pattern;

/** Keeps people's text inert in a spreadsheet, and shows numbers and times in one way. */
final class Text {
  /** What makes a spreadsheet run a cell, also after blanks and in its full-width form. */
  private static final Pattern FORMULA =
      Pattern.compile("[\\t\\r\\n]|[\\s\\p{Z}]*[-=+@\\uFF0D\\uFF1D\\uFF0B\\uFF20]");

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("EEE d MMM uuuu HH:mm:ss", Locale.ENGLISH);

  private Text() {}

  /** For a CSV cell: an apostrophe goes before text that a spreadsheet would run. */
  static String cell(String text) {
    return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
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
