package org.quorate.election;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;

/**
 * Time zone rules from the newer of two copies: the JDK's, and Joda-Time's, which ships with
 * Quorate. A JDK's rules are as old as the JDK, and browsers update theirs every few weeks.
 */
public final class Zones {
  private static final DateTimeFormatter DAY =
      DateTimeFormatter.ofPattern("EEE d MMM uuuu", Locale.ENGLISH);

  private static final String JDK_VERSION = ZoneRulesProvider.getVersions("UTC").lastKey();
  private static final String OWN_VERSION = ownVersion();
  private static final boolean OWN_IS_NEWER = OWN_VERSION.compareTo(JDK_VERSION) > 0;

  private Zones() {}

  /** The release of the IANA database in use, such as 2026f. */
  public static String version() {
    return OWN_IS_NEWER ? OWN_VERSION : JDK_VERSION;
  }

  /** What the zone's clocks show at that moment. */
  public static OffsetDateTime at(Instant time, ZoneId zone) {
    if (OWN_IS_NEWER && DateTimeZone.getAvailableIDs().contains(zone.getId())) {
      int millis = DateTimeZone.forID(zone.getId()).getOffset(time.toEpochMilli());
      return time.atOffset(ZoneOffset.ofTotalSeconds(millis / 1000));
    }
    return time.atZone(zone).toOffsetDateTime();
  }

  /** A day, and the time on its clocks, from 00:00:00 to 24:00:00. */
  public record DayAndTime(LocalDate day, int secondOfDay) {
    /** As in "18:30" or "24:00". */
    public String clock() {
      return String.format(Locale.ROOT, "%02d:%02d", secondOfDay / 3600, secondOfDay / 60 % 60);
    }

    private String text() {
      return String.format(Locale.ROOT, "%s %s:%02d", DAY.format(day), clock(), secondOfDay % 60);
    }
  }

  /**
   * The moment at which something ends. Midnight is 24:00 of the day that it ends, since a reader
   * of "Saturday 00:00" thinks that she has Saturday.
   */
  public static DayAndTime ending(Instant time, ZoneId zone) {
    DayAndTime shown = starting(time, zone);
    LocalDate dayBefore = at(time.minusMillis(1), zone).toLocalDate();
    return dayBefore.isBefore(shown.day()) ? new DayAndTime(dayBefore, 24 * 3600) : shown;
  }

  /** The moment at which something starts. */
  public static DayAndTime starting(Instant time, ZoneId zone) {
    OffsetDateTime local = at(time, zone);
    return new DayAndTime(local.toLocalDate(), local.toLocalTime().toSecondOfDay());
  }

  /** A time in this zone and in UTC, in words. Midnight is 24:00, as a deadline needs. */
  public static String text(Instant time, ZoneId zone) {
    return withUtc(zone, each -> ending(time, each));
  }

  /** The same for the start of something, where midnight is 00:00. */
  public static String startText(Instant time, ZoneId zone) {
    return withUtc(zone, each -> starting(time, each));
  }

  private static String withUtc(ZoneId zone, Function<ZoneId, DayAndTime> shown) {
    String utc = shown.apply(ZoneOffset.UTC).text() + " UTC";
    return zone.normalized().equals(ZoneOffset.UTC)
        ? utc
        : shown.apply(zone).text() + " " + zone.getId() + " = " + utc;
  }

  /** None for a time that the clocks skip, and two, the earlier first, for one that they repeat. */
  public static List<ZoneOffset> validOffsets(LocalDateTime local, ZoneId zone) {
    return Stream.of(ZoneOffset.MAX, ZoneOffset.MIN)
        .map(extreme -> at(local.toInstant(extreme), zone).getOffset())
        .distinct()
        .filter(offset -> at(local.toInstant(offset), zone).getOffset().equals(offset))
        .toList();
  }

  private static String ownVersion() {
    try {
      var jar =
          Objects.requireNonNull(DateTimeZone.class.getResource("DateTimeZone.class"))
              .openConnection();
      return ((JarURLConnection) jar)
          .getMainAttributes()
          .getValue("Time-Zone-Database-Version")
          .substring(0, 5);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
