package org.quorate.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses {@code host:port}, which a label follows at a {@link SharedPort}. */
final class Addresses {
  static final String HOSTED = "/v1/";

  private static final Pattern FORM =
      Pattern.compile("(?:\\[([^\\]]+)]|([^:\\s]+)):(\\d{1,5})(?:" + HOSTED + "([0-9a-z]{1,63}))?");

  /** The label is empty if there is none. */
  record HostAndPort(String host, int port, String label) {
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
    return new HostAndPort(
        host, Integer.parseInt(parts.group(3)), Objects.toString(parts.group(4), ""));
  }
}
