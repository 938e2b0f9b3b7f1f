package org.quorate.lab.drill.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.TlsIdentity;

class IsolatedNetworkTest {
  @Test
  void aLostRequestEndsWhenTheRealNetworkWouldEndIt() {
    List<Duration> waits = new ArrayList<>();
    Network wire =
        new ForwardingNetwork(HttpNetwork.client(1)) {
          @Override
          public Cancel after(Duration delay, Runnable task) {
            waits.add(delay);
            return () -> {};
          }
        };
    Endpoint nobody = new Endpoint("127.0.0.1:1", TlsIdentity.generate().pin());
    Duration timeout = Duration.ofMinutes(4);
    Duration silence = Duration.ofSeconds(10);
    try (Network cut = new IsolatedNetwork(wire, () -> true)) {
      var _ = cut.send(nobody, Request.get("/"), timeout);
      var _ = cut.send(nobody, Request.get("/").untilStalled(silence), timeout);
    }
    assertEquals(List.of(timeout, silence), waits);
  }
}
