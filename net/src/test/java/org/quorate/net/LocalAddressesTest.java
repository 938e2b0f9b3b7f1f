package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LocalAddressesTest {
  private final TlsIdentity identity = TlsIdentity.generate();
  private final Network network = HttpNetwork.client(1);

  @AfterEach
  void close() {
    network.close();
  }

  private int listen(Network local, String published, String name) {
    return local
        .listen(ListenOptions.open(published, identity, 0), _ -> Response.text(200, name).now())
        .port();
  }

  private String ask(String address) {
    return network
        .send(new Endpoint(address, identity.pin()), Request.get("/"), Duration.ofSeconds(30))
        .join()
        .text();
  }

  @Test
  void twoNodesOfOneMachineShareAPortNumber() {
    int port = listen(new LocalAddresses(network, List.of("127.0.0.2:0")), "a.example:443", "a");
    listen(new LocalAddresses(network, List.of("127.0.0.3")), "r.example:" + port, "r");
    assertEquals("a", ask("127.0.0.2:" + port));
    assertEquals("r", ask("127.0.0.3:" + port));
  }

  @Test
  void eachOfSeveralPublicPortsIsNamedAndNoRuleIsIgnored() {
    LocalAddresses local =
        new LocalAddresses(
            network, List.of("127.0.0.1:0", "b.example:443=127.0.0.2:0", "typo:1=127.0.0.1:0"));
    listen(local, "a.example:443", "a");
    assertEquals("b", ask("127.0.0.2:" + listen(local, "b.example:443", "b")));
    assertThrows(IllegalArgumentException.class, () -> listen(local, "c.example:443", "c"));
    assertTrue(
        assertThrows(IllegalArgumentException.class, local::requireAllUsed)
            .getMessage()
            .contains("[typo:1]"));
    assertThrows(IllegalArgumentException.class, () -> new LocalAddresses(network, List.of("a b")));
  }
}
