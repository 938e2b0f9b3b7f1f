package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.MemoryNetwork;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.issuing.ServerLoad;
import org.quorate.authority.lights.LightSource;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.lights.Light;

/** Every server's light, with one load for all and the test's own clock. */
class LightSourceTest {
  private final Map<String, Routes> routes = new HashMap<>();
  private final List<LightSource> sources = new ArrayList<>();
  private ServerLoad load = load(0, true, true);
  private long now;

  @Test
  void idleServersWithManyCallersAskForNoHellosAndStillCatchUpAfterAStall(@TempDir Path folder)
      throws IOException {
    Parties parties = new Parties(folder, 3);
    try (Network network = direct()) {
      parties.authorities.forEach(self -> start(self, network));
      pass(2_000);
      assertTrue(light(parties).quiet());

      load = load(30_000, false, false);
      pass(200_000);
      assertTrue(light(parties).behind() > 190_000, light(parties).toString());

      load = load(0, true, false);
      pass(20_000);
      assertEquals(0, light(parties).behind());
      assertFalse(light(parties).quiet());
    }
  }

  private static ServerLoad load(int line, boolean idle, boolean fewCallers) {
    return new ServerLoad(line, 0, List.of(), 0, false, idle, fewCallers);
  }

  private Network direct() {
    return new ForwardingNetwork(new MemoryNetwork()) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
        return Objects.requireNonNull(routes.get(to.address())).handle(request);
      }
    };
  }

  private void start(Authority self, Network network) {
    for (String address : self.listing().servers()) {
      var server = new LightSource.Server(address, () -> load, () -> false, _ -> {});
      sources.add(new LightSource(self, server, network, () -> Instant.EPOCH, () -> now));
      sources.getLast().addTo(routes.computeIfAbsent(address, _ -> new Routes()));
    }
  }

  private void pass(int millis) {
    for (long end = now + millis; now < end; now += 1_000) {
      sources.forEach(LightSource::tick);
    }
  }

  private Light light(Parties parties) {
    String first = parties.authorities.getFirst().listing().servers().getFirst();
    Routes at = Objects.requireNonNull(routes.get(first));
    return Light.decode(parties.parameters, at.handle(Request.get(Light.PATH)).join().body());
  }
}
