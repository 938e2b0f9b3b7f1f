package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;

class WebProxyTest {
  @Test
  void theUsualVariablesBecomeJavasProperties() {
    assertEquals(
        Map.of(
            "http.proxyHost", "proxy.test",
            "http.proxyPort", "3128",
            "https.proxyHost", "[fd00::1]",
            "https.proxyPort", "80",
            "http.nonProxyHosts", "localhost|127.*|[::1]|a.test|*.a.test|b.test|*.b.test"),
        WebProxy.properties(
            Map.of(
                "http_proxy", "http://ann:secret@proxy.test:3128/",
                "HTTPS_PROXY", "[fd00::1]",
                "no_proxy", "a.test, .b.test")));
  }

  @Test
  void withoutAWebProxyNothingIsSet() {
    assertEquals(Map.of(), WebProxy.properties(Map.of("no_proxy", "a.test", "http_proxy", "")));
    assertEquals(Map.of(), WebProxy.properties(Map.of("https_proxy", "socks5://a.test:1080")));
  }
}
