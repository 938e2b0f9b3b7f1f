package org.quorate.cli;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The proxy through which commands fetch from web servers, as the usual environment variables name
 * it. Connections to nodes never use it.
 */
final class WebProxy {
  /**
   * A host and perhaps a port. Java sends no password, so one is skipped, and the proxy answers
   * 407.
   */
  private static final Pattern ADDRESS =
      Pattern.compile("(?:http://)?(?:[^@/]*@)?([^:/@]+|\\[[^]]+])(?::(\\d{1,5}))?/?");

  private WebProxy() {}

  /** The system properties by which Java knows that proxy. */
  static Map<String, String> properties(Map<String, String> environment) {
    Map<String, String> properties = new HashMap<>();
    for (String scheme : List.of("http", "https")) {
      Matcher address = ADDRESS.matcher(variable(environment, scheme + "_proxy"));
      if (address.matches()) {
        properties.put(scheme + ".proxyHost", address.group(1));
        properties.put(scheme + ".proxyPort", address.group(2) == null ? "80" : address.group(2));
        properties.put("http.nonProxyHosts", exempt(variable(environment, "no_proxy")));
      }
    }
    return properties;
  }

  private static String variable(Map<String, String> environment, String name) {
    return environment.getOrDefault(
        name, environment.getOrDefault(name.toUpperCase(Locale.ROOT), ""));
  }

  /** This machine, and each listed name with all the names below it. */
  private static String exempt(String names) {
    return Pattern.compile("[,\\s]+")
        .splitAsStream(names)
        .map(name -> name.replaceFirst("^\\*?\\.", ""))
        .filter(name -> !name.isEmpty())
        .map(name -> "|" + name + "|*." + name)
        .collect(Collectors.joining("", "localhost|127.*|[::1]", ""));
  }
}
