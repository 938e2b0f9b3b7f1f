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
 * Exchanges {@link HeldSignatures} with a replica's other workers, since two authorities may have
 * no worker in common, and one authority may sign the close at one and a later time at another.
 *
 * @param index of the worker that asks
 */
record SiblingCloses(Manifest manifest, PeerPorts peers, int index) {
  /** Well within the time that an authority waits for the asker's answer. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Tells them of these, and returns what they then hold. Never fails. */
  CompletableFuture<List<HeldSignatures>> exchange(HeldSignatures own) {
    Request post = Request.post(PeerProtocol.CLOSES, own.encode());
    List<CompletableFuture<Response>> replies =
        IntStream.range(0, peers.workerCount(peers.self()))
            .filter(sibling -> sibling != index)
            .mapToObj(sibling -> peers.worker(peers.self(), sibling, 0))
            .map(sibling -> peers.ask(sibling, post, TIMEOUT))
            .toList();
    return HeldSignatures.gather(manifest, replies, TIMEOUT);
  }
}
