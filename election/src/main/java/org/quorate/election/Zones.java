package org.quorate.election;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;

/**
 * Time zone rules from the newer of two copies: the JDK's, and Joda-Time's, which ships with
 * Quorate. A JDK's rules are as old as the JDK, and browsers update theirs every few weeks.
 */
public final class Zones {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("EEE d MMM uuuu HH:mm:ss", Locale.ENGLISH);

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

  /** A time in this zone and in UTC, in words. */
  public static String text(Instant time, ZoneId zone) {
    String utc = TIME.format(time.atZone(ZoneOffset.UTC)) + " UTC";
    return zone.normalized().equals(ZoneOffset.UTC)
        ? utc
        : TIME.format(at(time, zone)) + " " + zone.getId() + " = " + utc;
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
