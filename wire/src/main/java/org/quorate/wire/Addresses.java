package org.quorate.wire;

import io.vertx.core.net.HostAndPort;

/** Parses {@code host:port}. */
final class Addresses {
  private Addresses() {}

  static HostAndPort parse(String address) {
    HostAndPort parsed = HostAndPort.parseAuthority(address, -1);
    if (parsed == null || parsed.port() < 0) {
      throw new IllegalArgumentException("\"" + address + "\" is not of the form host:port");
    }
    return HostAndPort.create(parsed.host().replaceAll("^\\[|]$", ""), parsed.port());
  }
}
