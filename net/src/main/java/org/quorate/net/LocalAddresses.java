package org.quorate.net;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A network that listens where its operator says, which may not be where the node is published. */
public final class LocalAddresses extends ForwardingNetwork {
  private final Map<String, String> byPublished = new HashMap<>();
  private final Set<String> unused = new HashSet<>();
  private @Nullable String host;
  private @Nullable String publicPort;
  private boolean publicPortTaken;

  /**
   * Each rule is {@code HOST} for all ports, {@code HOST:PORT} for the one public port, with any
   * peer port on that host, or {@code PUBLISHED=HOST:PORT} for one address.
   */
  public LocalAddresses(Network inner, List<String> rules) {
    super(inner);
    for (String rule : rules) {
      String[] sides = rule.split("=", 2);
      if (sides.length == 2) {
        Addresses.parse(sides[1]);
        byPublished.put(sides[0], sides[1]);
        unused.add(sides[0]);
      } else if (host != null) {
        throw new IllegalArgumentException(
            "--listen takes one HOST or HOST:PORT. Write the others as PUBLISHED=HOST:PORT.");
      } else {
        publicPort = rule.matches(".*:\\d+") ? rule : null;
        host = publicPort == null ? rule : rule.substring(0, rule.lastIndexOf(':'));
        Addresses.parse(publicPort == null ? rule + ":0" : rule);
      }
    }
  }

  @Override
  public synchronized Listener listen(ListenOptions options, Handler handler) {
    String local = local(options);
    return super.listen(local == null ? options : options.boundTo(local), handler);
  }

  private @Nullable String local(ListenOptions options) {
    if (byPublished.containsKey(options.address())) {
      unused.remove(options.address());
      return byPublished.get(options.address());
    }
    if (publicPort == null || options.peers() != null) {
      return host == null ? null : host + ":" + Addresses.parse(options.address()).port();
    }
    if (publicPortTaken) {
      throw new IllegalArgumentException(
          "this process has several public ports. Add --listen "
              + options.address()
              + "=HOST:PORT.");
    }
    publicPortTaken = true;
    return publicPort;
  }

  /** Call it once the node listens, so that a misspelt address is not ignored. */
  public synchronized void requireAllUsed() {
    if (!unused.isEmpty()) {
      throw new IllegalArgumentException(
          "--listen names " + unused + ", which this process does not serve.");
    }
  }
}
