package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class HealthRouteTest {
  private final TlsIdentity identity = TlsIdentity.generate();
  private final AtomicReference<Health> health = new AtomicReference<>(Health.READY);

  @Test
  void everyMethodThatLoadBalancersUseGivesTheSameStatus() {
    try (HttpNetwork network = HttpNetwork.node(identity, 1)) {
      Routes routes = new Routes().observed(new Metrics(), "e", health::get);
      int port = network.listen(ListenOptions.open("127.0.0.1:0", identity, 0), routes).port();
      Endpoint node = new Endpoint("127.0.0.1:" + port, identity.pin());
      for (String method : new String[] {"GET", "HEAD", "OPTIONS"}) {
        Request request = new Request(method, "/health", new byte[0], Map.of(), Caller.NONE);
        health.set(Health.READY);
        assertEquals(200, network.send(node, request, Duration.ofSeconds(30)).join().status());
        health.set(Health.cutOff("alone"));
        assertEquals(503, network.send(node, request, Duration.ofSeconds(30)).join().status());
      }
    }
  }

  @Test
  void aWorseStateDoesNotHideThatItIsCutOff() {
    try (HttpNetwork network = HttpNetwork.node(identity, 1)) {
      Routes routes = new Routes().observed(new Metrics(), "e", health::get);
      int port = network.listen(ListenOptions.open("127.0.0.1:0", identity, 0), routes).port();
      Endpoint node = new Endpoint("127.0.0.1:" + port, identity.pin());
      health.set(Health.cutOff("alone").and(Health.damaged("rot")).and(Health.starting("late")));
      assertEquals(
          Health.damaged("rot").and(Health.cutOff("alone")).and(Health.starting("late")),
          Health.of(network.send(node, Request.get("/health"), Duration.ofSeconds(30)).join()));
    }
  }
}
