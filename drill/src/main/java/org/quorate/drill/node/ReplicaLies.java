package org.quorate.drill.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.quorate.board.PeerProtocol;
import org.quorate.drill.workload.Lie;
import org.quorate.election.ReplicaKeyring;
import org.quorate.protocol.Manifest;
import org.quorate.sequencer.Envelope;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Handler;
import org.quorate.wire.Network;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/** The lies of a replica. */
final class ReplicaLies {
  private ReplicaLies() {}

  static Map<Lie, Meddler> of(Manifest manifest, ReplicaKeyring keys) {
    int self = keys.numberIn(manifest.definition());
    RivalBlocks ownBatchesOnly =
        new RivalBlocks(
            manifest,
            keys,
            all -> all.stream().filter(batch -> batch.header().origin() == self).toList());
    return Map.of(
        Lie.EQUIVOCATE, new Equivocator(manifest, keys),
        Lie.CENSOR, new Censor(ownBatchesOnly),
        Lie.WITHHOLD, new Withholder());
  }

  /** Drops voters' ballots, and proposes and votes for blocks without other replicas' batches. */
  private record Censor(RivalBlocks rivals) implements Meddler {
    @Override
    public CompletableFuture<Response> incoming(Request request, Handler honest) {
      return request.path().equals("/ballots") ? Meddler.silence() : honest.handle(request);
    }

    @Override
    public CompletableFuture<Response> outgoing(
        Endpoint to, Request request, Duration timeout, Network wire) {
      if (!request.path().equals(PeerProtocol.CONSENSUS)) {
        return wire.send(to, request, timeout);
      }
      Envelope honest = Envelope.decode(request.body());
      Envelope censored =
          new Envelope(
              honest.certificates(),
              honest.consensus().stream().map(rivals::replace).toList(),
              honest.heads());
      return wire.send(to, request.withBody(censored.encode()), timeout);
    }
  }

  /** Signs for batches as usual, and then serves none, to peers or to readers. */
  private record Withholder() implements Meddler {
    @Override
    public CompletableFuture<Response> incoming(Request request, Handler honest) {
      if (request.path().equals(PeerProtocol.FETCH)) {
        return Response.ok(PeerProtocol.join(List.of())).now();
      }
      return request.path().startsWith("/tile/entries/")
          ? Response.text(404, "no such tile").now()
          : honest.handle(request);
    }
  }
}
