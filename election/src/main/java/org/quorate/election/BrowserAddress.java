package org.quorate.election;

import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Tells whether a voting page, in any browser, can connect to an address. */
public final class BrowserAddress {
  /** The Fetch standard's "bad ports", which browsers never connect to. */
  private static final Set<Integer> BLOCKED_PORTS =
      Set.of(
          1, 7, 9, 11, 13, 15, 17, 19, 20, 21, 22, 23, 25, 37, 42, 43, 53, 69, 77, 79, 87, 95, 101,
          102, 103, 104, 109, 110, 111, 113, 115, 117, 119, 123, 135, 137, 139, 143, 161, 179, 389,
          427, 465, 512, 513, 514, 515, 526, 530, 531, 532, 540, 548, 554, 556, 563, 587, 601, 636,
          989, 990, 993, 995, 1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566,
          6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080);

  private static final String LABEL = "[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?";
  private static final Pattern NAME = Pattern.compile(LABEL + "(\\." + LABEL + ")*");

  /** A browser reads such a host as an IPv4 address, in which a leading 0 means octal. */
  private static final Pattern ENDS_IN_NUMBER = Pattern.compile("(?i)(.*\\.)?(\\d+|0x[0-9a-f]*)");

  private static final String OCTET = "(25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)";
  private static final Pattern IPV4 = Pattern.compile(OCTET + "(\\." + OCTET + "){3}");

  private BrowserAddress() {}

  /** The {@code host:port} of a definition's address, without a hosted node's label. */
  public static String origin(String address) {
    return address.split("/", 2)[0];
  }

  /** The same as below, for an address that a definition may have. */
  public static Optional<String> fault(String address) {
    String origin = origin(address);
    int colon = origin.lastIndexOf(':');
    return fault(origin.substring(0, colon), Integer.parseInt(origin.substring(colon + 1)));
  }

  /** Why it cannot, with the fix. */
  public static Optional<String> fault(String host, int port) {
    if (BLOCKED_PORTS.contains(port)) {
      return Optional.of("browsers block port " + port + ". Choose another, such as 443.");
    }
    if (host.startsWith("[")) {
      return Optional.of(
          "a page's security policy cannot name an IPv6 address. Give the machine a host name.");
    }
    if (!NAME.matcher(host).matches()) {
      return Optional.of(
          "a host name has only letters, digits and inner hyphens, in parts of 1 to 63 between dots.");
    }
    if (ENDS_IN_NUMBER.matcher(host).matches() && !IPV4.matcher(host).matches()) {
      return Optional.of("an IPv4 address has four numbers up to 255, with no leading zeros.");
    }
    return Optional.empty();
  }
}
