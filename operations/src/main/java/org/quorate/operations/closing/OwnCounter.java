package org.quorate.operations.closing;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;

/** An operator's running counter. The network must present that authority's TLS key. */
public record OwnCounter(Definition definition, int authority, Network network) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Why it waits for her word before it opens, if it does. */
  public Optional<String> awaitedConfirmation() throws IOException {
    Response reply = call(Request.get(ClosingState.PATH));
    return Optional.ofNullable(Json.read(reply.body(), ClosingState.class).unconfirmed());
  }

  public void confirm() throws IOException {
    call(Request.post(ClosingState.CONFIRM, new byte[0]));
  }

  private Response call(Request request) throws IOException {
    try {
      Response reply =
          Futures.join(
              network.send(Endpoints.counter(definition, authority), request, TIMEOUT), TIMEOUT);
      if (reply.status() != 200) {
        throw new IOException("your counter refused: " + reply.text());
      }
      return reply;
    } catch (CompletionException e) {
      throw new IOException(
          "your counter does not answer (%s). Start it with `quorate authority run` first."
              .formatted(Futures.cause(e).getMessage()),
          e);
    }
  }
}
