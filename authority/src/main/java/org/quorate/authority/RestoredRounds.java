package org.quorate.authority;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quorate.base.DataFolder;
import org.quorate.boardclient.orders.RestoredRound;
import org.quorate.election.SmallFile;
import org.quorate.net.Handler;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/** Keeps each replica's {@link RestoredRound}, in case its own machine forgets. Thread-safe. */
final class RestoredRounds {
  private final Manifest manifest;
  private final DataFolder data;

  RestoredRounds(Manifest manifest, DataFolder data) {
    this.manifest = manifest;
    this.data = data;
  }

  void addTo(Routes routes) {
    Handler handler =
        request ->
            nameFor(request)
                .map(
                    name ->
                        CompletableFuture.supplyAsync(
                            () -> answer(name, request), Thread::startVirtualThread))
                .orElseGet(() -> Response.text(403, "only a replica's key may do that").now());
    routes.get(RestoredRound.PATH, handler).post(RestoredRound.PATH, handler);
  }

  private Optional<String> nameFor(Request request) {
    Definition definition = manifest.definition();
    return IntStream.rangeClosed(1, definition.replicas().size())
        .filter(r -> Pin.of(definition.replica(r).pin()).equals(request.caller().pin()))
        .mapToObj(r -> "restored-" + r)
        .findFirst();
  }

  private synchronized Response answer(String name, Request request) {
    try {
      long round = stored(name);
      if (request.method().equals("POST")) {
        round = Math.max(round, RestoredRound.decode(manifest, request.body()));
        data.write(name, RestoredRound.encode(manifest, round));
      }
      return Response.ok(RestoredRound.encode(manifest, round));
    } catch (IllegalArgumentException e) {
      return Response.text(422, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      return Response.text(507, "it cannot store the round: " + e);
    }
  }

  private long stored(String name) {
    try {
      return RestoredRound.decode(manifest, SmallFile.read(data.resolve(name), 256));
    } catch (IOException | IllegalArgumentException absentOrDamaged) {
      return 0;
    }
  }
}
