package org.quorate.election;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a wall-clock time as people write it. */
public final class LocalTimes {
  private static final Pattern TIME =
      Pattern.compile(
          "(?i)(\\d{4})[-/](\\d\\d?)[-/](\\d\\d?)(?:T|\\h+)(\\d\\d?):(\\d\\d)(?::(\\d\\d)(?:\\.(\\d{1,9}))?)?"
              + "\\h*(Z|[-+]\\d\\d:?\\d\\d)?");

  private LocalTimes() {}

  /** It needs an offset only where the clocks repeat it. 24:00 is the end of the day. */
  public static Instant time(String text, ZoneId zone) {
    Matcher parts = TIME.matcher(text);
    LocalDateTime local;
    ZoneOffset given;
    try {
      if (!parts.matches()) {
        throw new DateTimeException(text);
      }
      local = local(parts);
      given = parts.group(8) == null ? null : ZoneOffset.of(parts.group(8).replace('z', 'Z'));
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          DisplayText.quoted(text)
              + " is not a date and time. Write year-month-day and a 24-hour time, like \"2030-03-31 18:00\".");
    }
    List<ZoneOffset> valid = Zones.validOffsets(local, zone);
    if (valid.isEmpty()) {
      throw new IllegalArgumentException(
          "%s does not exist in %s, whose clocks skip it. Choose another time."
              .formatted(text, zone));
    }
    if (given == null && valid.size() > 1) {
      throw new IllegalArgumentException(
          "%s occurs twice in %s, whose clocks go back. Add %s for the first or %s for the second."
              .formatted(text, zone, valid.get(0), valid.get(1)));
    }
    if (given != null && !valid.contains(given)) {
      throw new IllegalArgumentException(
          "%s has the offset %s, but %s is at %s then. Write the local time with no offset. If the law has changed since the zone rules of %s, set time_zone = \"%s\"."
              .formatted(
                  text,
                  given,
                  zone,
                  valid.getFirst(),
                  Zones.version(),
                  given.equals(ZoneOffset.UTC) ? "UTC" : given));
    }
    return local.toInstant(given == null ? valid.getFirst() : given);
  }

  private static LocalDateTime local(Matcher parts) {
    int[] n = new int[7];
    for (int group = 1; group <= 6; group++) {
      n[group] = Integer.parseInt(Objects.requireNonNullElse(parts.group(group), "0"));
    }
    String fraction = Objects.requireNonNullElse(parts.group(7), "");
    int nanos = Integer.parseInt(fraction + "0".repeat(9 - fraction.length()));
    return n[4] == 24 && n[5] + n[6] + nanos == 0
        ? LocalDateTime.of(n[1], n[2], n[3], 0, 0).plusDays(1)
        : LocalDateTime.of(n[1], n[2], n[3], n[4], n[5], n[6], nanos);
  }
}
