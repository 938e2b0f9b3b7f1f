package org.quorate.lab.drill.load;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;

class StepTimesTest {
  /** B1793. */
  @Test
  void atHomeOnlyAHelloThatConnectsIsTimed() {
    StepTimes times = new StepTimes(() -> 7500);
    try (Network unused = HttpNetwork.client(1)) {
      Network home =
          times.timingAtHome(
              new ForwardingNetwork(unused) {
                @Override
                public CompletableFuture<Response> send(
                    Endpoint to, Request asked, Duration limit) {
                  return Response.ok(new byte[0]).now();
                }
              });
      Endpoint server = new Endpoint("127.0.0.1:1", TlsIdentity.generate().pin());
      for (String path : List.of("/hello/1", "/open", "/hello/1", "/open")) {
        var _ = home.send(server, Request.get(path), Duration.ofSeconds(1));
      }
    }
    assertEquals(1, timed(times, "hello"));
    assertEquals(2, timed(times, "open"));
  }

  private static long timed(StepTimes times, String step) {
    return requireNonNull(requireNonNull(times.bySecond().get(7)).get(step)).counts().stream()
        .mapToLong(n -> n)
        .sum();
  }
}
