package org.quorate.cli;

import java.io.IOException;
import java.util.Optional;
import org.quorate.client.reading.PublicRecord;

/** The voting site's address is the one that members know, so it also leads to the record. */
final class VotingSite {
  private static final int MAX_PROBE_BYTES = 1 << 20;

  private VotingSite() {}

  /** Whether this folder or address holds the pages and is no record itself. */
  static boolean isAt(String place) {
    return !has(place, "checkpoint") && has(place, "texts.json");
  }

  /** Where the site at this place keeps its copy of the record, if it has one. */
  static Optional<String> recordAt(String place) {
    return isAt(place) && has(place, "record/checkpoint")
        ? Optional.of(place.replaceFirst("/?$", "/record/"))
        : Optional.empty();
  }

  /** Whatever is wrong with a place is left for the command's own reading to report. */
  private static boolean has(String place, String file) {
    try (PublicRecord files = PublicRecord.at(place)) {
      var _ = files.sources().getFirst().read(file, MAX_PROBE_BYTES);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
