package org.quorate.boardclient.lights;

import java.io.IOException;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.quorate.base.Malformed;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.lights.LightParts;
import org.quorate.protocol.lights.LightView;

/**
 * Whether a site has lights that members can go by.
 *
 * @param text that in a sentence or two, for an operator
 */
public record LightCheck(boolean live, String text) {
  private static final String EFFECT =
      " Members can vote, but a crowd is not served in order. Run quorate site --lights.";

  /** Reads each of the site's files of lights, and judges its age by this clock. */
  public static LightCheck of(Manifest manifest, RecordSource site, InstantSource clock) {
    int threshold = manifest.parameters().threshold();
    long oldest = 0;
    for (int part = 0; part < LightParts.count(manifest.definition()); part++) {
      String name = LightParts.name(part);
      List<Long> times;
      try {
        times = newest(LightFile.decode(manifest, site.read(name, LightFile.MAX_BYTES)));
      } catch (IOException | Malformed e) {
        return missing(
            LightReader.wasAnswered(e)
                ? "the site has no good file " + name
                : "the site cannot be read: " + e.getMessage());
      }
      if (times.size() < threshold) {
        return missing(
            "the file %s has those of %d authorities, and needs %d"
                .formatted(name, times.size(), threshold));
      }
      oldest = Math.max(oldest, clock.millis() - times.get(threshold - 1));
      if (oldest > LightView.LIFE) {
        return missing("the file %s is %d s old by this clock".formatted(name, oldest / 1000));
      }
    }
    return new LightCheck(true, "The site's lights are %d ms old.".formatted(oldest));
  }

  /** The time of each authority's newest light, the latest first. */
  private static List<Long> newest(LightFile file) {
    return file.signed().stream()
        .collect(Collectors.toMap(Light::authority, Light::time, Math::max))
        .values()
        .stream()
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  private static LightCheck missing(String why) {
    return new LightCheck(false, "The lights are missing: " + why + "." + EFFECT);
  }
}
