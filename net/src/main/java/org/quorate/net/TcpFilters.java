package org.quorate.net;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of the TCP filters in front of a port. Each connection from one begins with the
 * PROXY protocol's header, which names the real caller. Nobody else is believed.
 */
public final class TcpFilters {
  public static final TcpFilters NONE = new TcpFilters(List.of());

  private final List<IpSubnetFilterRule> networks;

  /** Each is an IP address, or a network such as {@code 10.0.0.0/24}. */
  public TcpFilters(List<String> networks) {
    this.networks = networks.stream().map(TcpFilters::parse).toList();
  }

  private static IpSubnetFilterRule parse(String network) {
    String[] parts = network.split("/", 2);
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(parts[0]);
    if (address != null && (parts.length == 1 || parts[1].matches("[1-9][0-9]{0,2}"))) {
      int most = Byte.SIZE * address.getAddress().length;
      int bits = parts.length == 1 ? most : Integer.parseInt(parts[1]);
      if (bits <= most) {
        return new IpSubnetFilterRule(address, bits, IpFilterRuleType.ACCEPT);
      }
    }
    throw new IllegalArgumentException(
        "\"" + network + "\" is not an IP address, or a network such as 10.0.0.0/24");
  }

  /** That network, with these filters in front of each of its ports. */
  public Network before(Network inner) {
    return new ForwardingNetwork(inner) {
      @Override
      public Listener listen(ListenOptions options, Handler handler) {
        return super.listen(options.withFilters(TcpFilters.this), handler);
      }
    };
  }

  boolean has(@Nullable SocketAddress remote) {
    return remote instanceof InetSocketAddress socket
        && networks.stream().anyMatch(network -> network.matches(socket));
  }
}
