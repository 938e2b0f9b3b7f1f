package org.quorate.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** Numbers the networks that callers come from: an IPv4 address, or the /48 of an IPv6 one. */
final class SourceNetwork {
  /** One customer can get so many leading bytes to herself. */
  private static final int IPV6_BYTES = 6;

  private SourceNetwork() {}

  static long of(InetAddress address) {
    byte[] bytes = address.getAddress();
    // The leading 1 keeps the two families apart.
    long number = 1;
    for (int i = 0; i < Math.min(bytes.length, IPV6_BYTES); i++) {
      number = (number << 8) | (bytes[i] & 0xff);
    }
    return number;
  }

  /** Zero for a socket that has closed already. */
  static long of(@Nullable SocketAddress remote) {
    return remote instanceof InetSocketAddress socket ? of(socket.getAddress()) : 0;
  }
}
