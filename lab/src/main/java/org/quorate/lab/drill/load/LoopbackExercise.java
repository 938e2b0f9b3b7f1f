package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quorate.base.Batcher;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.net.TlsIdentity;

/** Requests from this process to itself, which get the HTTP and TLS code compiled. */
public final class LoopbackExercise {
  private static final int AT_ONCE = 16;
  private static final int BODY_STEP_BYTES = 150;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private LoopbackExercise() {}

  /** Blocks for about that long. It uses a throwaway key and a loopback port of its own. */
  public static void run(Duration time) {
    long end = System.nanoTime() + time.toNanos();
    TlsIdentity identity = TlsIdentity.generate();
    try (Network network = HttpNetwork.client(1);
        Batcher<byte[], byte[]> echo =
            new Batcher<>("warm-up", 1, AT_ONCE, AT_ONCE, Duration.ZERO, bodies -> bodies)) {
      Routes routes =
          new Routes()
              .post("/echo", request -> echo.submit(request.body()).thenApply(Response::ok));
      ListenOptions options =
          ListenOptions.open("127.0.0.1:0", identity, AT_ONCE * BODY_STEP_BYTES);
      Endpoint self =
          new Endpoint("127.0.0.1:" + network.listen(options, routes).port(), identity.pin());
      while (System.nanoTime() - end < 0) {
        CompletableFuture.allOf(
                IntStream.rangeClosed(1, AT_ONCE)
                    .mapToObj(
                        i ->
                            network.send(
                                self,
                                Request.post("/echo", new byte[i * BODY_STEP_BYTES]),
                                TIMEOUT))
                    .toArray(CompletableFuture<?>[]::new))
            .exceptionally(_ -> null)
            .join();
      }
    }
  }
}
