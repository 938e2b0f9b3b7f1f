package org.quorate.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses {@code host:port}. */
final class Addresses {
  private static final Pattern FORM = Pattern.compile("(?:\\[([^\\]]+)]|([^:\\s]+)):(\\d{1,5})");

  record HostAndPort(String host, int port) {
    /** Null unless the host is an IP address. */
    @Nullable InetAddress literal() {
      return NetUtil.createInetAddressFromIpAddressString(host);
    }
  }

  private Addresses() {}

  static HostAndPort parse(String address) {
    Matcher parts = FORM.matcher(address);
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > 65_535) {
      throw new IllegalArgumentException("\"" + address + "\" is not of the form host:port");
    }
    String host = parts.group(1) == null ? parts.group(2) : parts.group(1);
    return new HostAndPort(host, Integer.parseInt(parts.group(3)));
  }
}
