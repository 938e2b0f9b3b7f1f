package org.quorate.protocol.lights;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.Definition;

/**
 * How a large election's lights are split into files, so that what a member reads does not grow
 * with the machines. She draws one <em>place</em> from 0 up to 1. The same fraction picks her file,
 * and her own server of each authority, so each server gets an equal share of members.
 */
public final class LightParts {
  /** A file has about this many servers of each authority. */
  static final int SERVERS = 4;

  /** It has no more than this many, so that a liar who adds servers cannot swell it. */
  static final int MOST_SERVERS = 16;

  /** No election has more files. */
  public static final int MOST = Math.ceilDiv(Light.MAX_SERVER, SERVERS);

  private LightParts() {}

  /** The definition fixes it, so she knows her file before she has read any. */
  public static int count(Definition definition) {
    int most = definition.authorities().stream().mapToInt(a -> a.servers().size()).max().orElse(1);
    return Math.ceilDiv(most, SERVERS);
  }

  /** Parts are numbered from 0. */
  public static String name(int part) {
    return part == 0 ? "lights" : "lights-" + part;
  }

  public static String fileName(Definition definition, double place) {
    return name(index(place, count(definition)));
  }

  static int index(double place, int count) {
    return Math.min(count - 1, (int) (place * count));
  }

  /**
   * One authority's lights in a part: those of every server that is some member's own there, and
   * then the next ones round the list until there are enough to choose from.
   *
   * @param servers a light or null for each of its servers, in the order of their numbers
   */
  public static List<Light> select(List<@Nullable Light> servers, int part, int parts) {
    int count = servers.size();
    int first = part * count / parts;
    int own = Math.ceilDiv((part + 1) * count, parts) - first;
    List<Light> chosen = new ArrayList<>();
    for (int i = 0; i < count && chosen.size() < (i < own ? MOST_SERVERS : SERVERS); i++) {
      Light light = servers.get((first + i) % count);
      if (light != null) {
        chosen.add(light);
      }
    }
    return chosen;
  }
}
