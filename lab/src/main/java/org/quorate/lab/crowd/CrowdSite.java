package org.quorate.lab.crowd;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.lights.LightParts;

/** The site's lights, behind a few caches that each keep a file for a second. */
final class CrowdSite {
  private static final int CACHES = 4;
  private static final int MAX_AGE = 1_000;
  private static final int SERVERS_IN_A_FILE = 4;

  /** The gatherer leaves out a light that has not been renewed for this long. */
  private static final int KEPT = 1_500;

  private record Cached(int at, LightFile file) {}

  private final Crowd crowd;
  private final int parts;
  private final Map<Integer, Cached> cached = new HashMap<>();

  CrowdSite(Crowd crowd) {
    this.crowd = crowd;
    parts = Math.ceilDiv(crowd.setting.servers, SERVERS_IN_A_FILE);
  }

  /** Null if the site has no lights. */
  @Nullable LightFile read(int member, double place) {
    if (crowd.has(Variant.NO_LIGHTS)) {
      return null;
    }
    int part = (int) (place * parts);
    int key = part * CACHES + member % CACHES;
    Cached last = cached.get(key);
    if (last == null || crowd.now() - last.at >= MAX_AGE) {
      last = new Cached(crowd.now(), gather(part));
      cached.put(key, last);
    }
    return last.file;
  }

  private LightFile gather(int part) {
    List<Light> lights = new ArrayList<>();
    for (int j = 1; j <= Crowd.SIZES.authorities(); j++) {
      List<@Nullable Light> own = new ArrayList<>();
      for (int i = 0; i < crowd.listed(j); i++) {
        Server server = crowd.server(Peer.server(j, i));
        Light light = server.door.light;
        boolean isKept =
            light != null && !server.machine.dead && crowd.now() - light.time() <= KEPT;
        own.add(isKept ? light : null);
      }
      lights.addAll(LightParts.select(own, part, parts));
    }
    return LightFile.of(lights, "");
  }
}
