package org.quorate.setup;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;

@Timeout(60)
class ThinUplinkTest implements Operator {
  private static final int MOST_IN_TIME = 100_000;

  private final byte[] received = new byte[300_000];

  @Test
  void aFileGoesInPiecesThatArriveInTime(@TempDir Path dir) throws Exception {
    byte[] file = new byte[received.length];
    new Random(1).nextBytes(file);
    Files.write(dir.resolve("table"), file);
    Endpoint coordinator = new Endpoint("c.example:443", TlsIdentity.generate().pin());
    try (Network thin =
        new ForwardingNetwork(HttpNetwork.client(1)) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            return answer(request).now();
          }
        }) {
      new CoordinatorClient(thin, new Invitation(coordinator, "authority", "t"), new byte[0], this)
          .upload("hash", dir, "table");
    }
    assertArrayEquals(file, received);
  }

  private Response answer(Request request) {
    byte[] body = request.body();
    if (body.length > MOST_IN_TIME) {
      return Response.text(408, "the request took too long to arrive");
    }
    if (request.path().contains(SetUpApi.PIECE)) {
      int offset = Integer.parseInt(request.path().replaceAll(".*/hash/|/table", ""));
      System.arraycopy(body, 0, received, offset, body.length);
    }
    return Response.json(new SetUpApi.Status("", 1, List.of(), ""));
  }

  @Override
  public void say(String text) {}

  @Override
  public void confirm(String question) {}
}
