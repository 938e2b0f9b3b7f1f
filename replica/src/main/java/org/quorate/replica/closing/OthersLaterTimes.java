package org.quorate.replica.closing;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.worker.PeerPorts;
import org.quorate.replica.worker.PeerProtocol;

/**
 * Asks the other replicas' workers which later times have been signed or waived, since an authority
 * that takes back its close may reach no worker of this one.
 */
record OthersLaterTimes(Manifest manifest, PeerPorts peers) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Never fails. */
  CompletableFuture<List<HeldSignatures>> ask() {
    List<CompletableFuture<Response>> replies =
        IntStream.rangeClosed(1, peers.count())
            .filter(replica -> replica != peers.self())
            .mapToObj(peers.book()::peerPorts)
            .flatMap(List::stream)
            .map(worker -> peers.ask(worker, Request.get(PeerProtocol.LATER), TIMEOUT))
            .toList();
    return HeldSignatures.gather(manifest, replies, TIMEOUT);
  }
}
