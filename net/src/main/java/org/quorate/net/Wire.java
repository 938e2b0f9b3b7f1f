package org.quorate.net;

import io.netty.channel.Channel;
import java.time.Duration;

/** What lies under a caller's connections. Drills use it to make a link long. */
@FunctionalInterface
public interface Wire {
  /** The machine's own network, and nothing more. */
  Wire DIRECT = (_, _) -> {};

  /** May add a handler to a new socket, before that connects. TLS goes above it. */
  void lay(Channel socket, Endpoint to);

  /** The socket's usual round trip just now, queues included, or zero if that is not known. */
  default Duration roundTrip(Channel socket) {
    return EventLoops.roundTrip(socket);
  }
}
