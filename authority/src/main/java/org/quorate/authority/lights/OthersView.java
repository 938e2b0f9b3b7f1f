package org.quorate.authority.lights;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.quorate.protocol.lights.Light;

/** What the other authorities' lights say of this one. Times are in ms. Not thread-safe. */
final class OthersView {
  /** A pause or a restart gets it named for a shorter time. */
  private static final long LASTING = 10_000;

  private static final long FRESH = 5_000;

  private record Naming(long since, long last) {}

  private final int self;
  private final int enough;
  private final Map<Integer, Naming> namings = new TreeMap<>();

  OthersView(int self, int authorities, int threshold) {
    this.self = self;
    enough = Math.max(1, Math.min(threshold, authorities - 1));
  }

  void hear(int authority, Light light, long now) {
    if (light.silent().contains(self) && !light.closed()) {
      namings.merge(authority, new Naming(now, now), (old, _) -> new Naming(old.since, now));
    } else {
      namings.remove(authority);
    }
  }

  Health health(long now) {
    List<String> naming =
        namings.entrySet().stream()
            .filter(one -> now - one.getValue().last < FRESH)
            .filter(one -> one.getValue().last - one.getValue().since >= LASTING)
            .map(one -> one.getKey().toString())
            .toList();
    return naming.size() < enough
        ? Health.READY
        : Health.of(
            NodeFault.Kind.UNHEARD,
            "authorities %s find it silent, so members pass it over. Check its firewall, and that any proxy passes TLS through"
                .formatted(String.join(" ", naming)));
  }
}
