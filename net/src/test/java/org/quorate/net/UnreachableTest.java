package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Socket;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.base.Futures;

final class UnreachableTest {
  private final Pin pin = TlsIdentity.generate().pin();

  @Test
  void aClosedPortRefuses() throws Exception {
    try (Socket unheard = new Socket();
        HttpNetwork network = HttpNetwork.client(1)) {
      unheard.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Throwable failure =
          network
              .send(
                  new Endpoint("127.0.0.1:" + unheard.getLocalPort(), pin),
                  Request.get("/"),
                  Duration.ofMinutes(1))
              .handle((_, thrown) -> Futures.cause(thrown))
              .join();
      assertTrue(assertInstanceOf(Unreachable.class, failure).refused(), failure.toString());
    }
  }

  @Test
  void aRefusalIsToldFromOtherFailuresInAnyLanguage() {
    Endpoint to = new Endpoint("127.0.0.1:1", pin);
    for (String refusal : List.of("abgelehnt", "connect(..) failed with error(-111): abgelehnt")) {
      assertTrue(Unreachable.of(to, new ConnectException(refusal)).refused(), refusal);
    }
    for (Exception other :
        List.of(
            new ConnectException("connect(..) failed with error(-99): keine Adresse"),
            new ConnectTimeoutException(),
            new NoRouteToHostException(),
            new UnknownHostException())) {
      assertFalse(Unreachable.of(to, other).refused(), other.toString());
    }
  }
}
