package org.quorate.setup.electionfile;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Pattern;
import org.quorate.election.DisplayText;
import org.quorate.election.LocalTimes;

/** Reads the zone and the times of an election file. */
final class TimeSettings {
  private static final Pattern OFFSET = Pattern.compile("[-+](0\\d|1[0-4]):[0-5]\\d");

  private TimeSettings() {}

  static ZoneId zone(TomlTable table, String setting) {
    String name = table.text(setting);
    if (OFFSET.matcher(name).matches()) {
      return ZoneOffset.of(name);
    }
    return ZoneId.getAvailableZoneIds().stream()
        .filter(name.replace(' ', '_')::equalsIgnoreCase)
        .findFirst()
        .map(ZoneId::of)
        .orElseThrow(
            () ->
                table.wrong(
                    setting,
                    DisplayText.quoted(name)
                        + " is not a known zone. Write it like Europe/London, or UTC."));
  }

  static Instant time(TomlTable table, String setting, ZoneId zone) {
    String text = table.text(setting);
    try {
      return LocalTimes.time(text, zone);
    } catch (IllegalArgumentException e) {
      throw table.wrong(setting, String.valueOf(e.getMessage()));
    }
  }
}
