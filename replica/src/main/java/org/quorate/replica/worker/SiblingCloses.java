package org.quorate.replica.worker;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.client.orders.SignatureList;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.CloseSignature;

/**
 * Asks a replica's other workers for the signatures on the close that they hold, since two
 * authorities may have no worker in common. It keeps none, so that one which is dropped stays so.
 *
 * @param index of the worker that asks
 */
record SiblingCloses(Manifest manifest, PeerPorts peers, int index) {
  /** Well within the time that an authority waits for the asker's answer. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Never fails. */
  CompletableFuture<List<CloseSignature>> ask() {
    List<CompletableFuture<Response>> replies =
        IntStream.range(0, peers.workerCount(peers.self()))
            .filter(sibling -> sibling != index)
            .mapToObj(sibling -> peers.worker(peers.self(), sibling, 0))
            .map(sibling -> peers.ask(sibling, Request.get(PeerProtocol.CLOSES), TIMEOUT))
            .toList();
    return Futures.gather(replies, TIMEOUT)
        .thenApplyAsync(
            _ ->
                replies.stream()
                    .flatMap(reply -> Futures.answer(reply).stream())
                    .flatMap(reply -> listIn(reply).stream())
                    .toList());
  }

  private List<CloseSignature> listIn(Response reply) {
    try {
      return SignatureList.decodeCloses(manifest, reply.body());
    } catch (IllegalArgumentException refusalOrOtherElection) {
      return List.of();
    }
  }
}
