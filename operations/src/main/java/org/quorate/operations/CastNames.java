package org.quorate.operations;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.Entrance;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.Light;

/**
 * Checks the servers' second names. A server offers its own once its certificate covers it, and
 * cannot tell whether anyone has pointed that name at it.
 */
public final class CastNames {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private CastNames() {}

  /** Blocks. Gives a sentence for each server that offers a second name and is not found there. */
  public static List<String> faults(Manifest manifest, Network network) throws IOException {
    AddressBook book = Directory.books(network, manifest.definition()).get();
    List<CompletableFuture<List<String>>> checks =
        IntStream.rangeClosed(1, manifest.parameters().authorities())
            .boxed()
            .flatMap(j -> book.servers(j).stream())
            .map(server -> check(manifest, network, book.place(server)))
            .toList();
    Futures.awaitAll(checks, TIMEOUT.multipliedBy(3));
    return checks.stream()
        .flatMap(check -> Futures.answer(check).orElse(List.of()).stream())
        .toList();
  }

  /** A server that gives no light at its first name is left to the other checks. */
  private static CompletableFuture<List<String>> check(
      Manifest manifest, Network network, Endpoint server) {
    Endpoint second = new Endpoint(Entrance.CAST_PREFIX + server.address(), server.pin());
    return light(manifest, network, server)
        .thenCompose(
            own ->
                own.castName()
                    ? light(manifest, network, second)
                        .handle((found, _) -> found != null && found.server() == own.server())
                    : completedFuture(true))
        .handle((isRight, _) -> Boolean.FALSE.equals(isRight) ? List.of(fault(server)) : List.of());
  }

  private static CompletableFuture<Light> light(Manifest manifest, Network network, Endpoint at) {
    return network
        .send(at, Request.get(Light.PATH), TIMEOUT)
        .thenApply(reply -> Light.decode(manifest.parameters(), reply.body()));
  }

  private static String fault(Endpoint server) {
    return "The server at %s does not answer at %s%s, which its certificate covers. Members lose time there. Point that name at it."
        .formatted(server.address(), Entrance.CAST_PREFIX, server.address());
  }
}
