package org.quorate.net;

import io.netty.channel.Channel;

/** What lies under a caller's connections. Drills use it to make a link long. */
@FunctionalInterface
public interface Wire {
  /** The machine's own network, and nothing more. */
  Wire DIRECT = (_, _) -> {};

  /** May add a handler to a new socket, before that connects. TLS goes above it. */
  void lay(Channel socket, Endpoint to);
}
