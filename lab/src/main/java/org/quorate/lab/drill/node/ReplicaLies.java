package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Message;
import org.quorate.consensus.Vote;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.drill.workload.Lie;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.sequencer.Envelope;
import org.quorate.replica.worker.PeerProtocol;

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
        Lie.WITHHOLD, new Withholder(),
        Lie.ECHO, new Echo(manifest.definition(), self),
        Lie.BAD_PARENT,
            new BadParent(self, new Membership(manifest.definition().replicas().size())),
        Lie.SLOW_LEADER, new SlowLeader());
  }

  /** Proposes one round before its turn, on a parent that does not exist, and never properly. */
  private record BadParent(int self, Membership members) implements Meddler {
    private static final Digest NO_BLOCK = Digest.hash("no such block", new byte[0]);

    @Override
    public CompletableFuture<Response> outgoing(
        Endpoint to, Request request, Duration timeout, Network wire) {
      if (!request.path().startsWith(PeerProtocol.CONSENSUS)) {
        return wire.send(to, request, timeout);
      }
      Envelope honest = Envelope.decode(request.body());
      List<Message> sent = new ArrayList<>();
      for (Message message : honest.consensus()) {
        if (message instanceof Vote vote && members.leader(vote.subject().round() + 1) == self) {
          long round = vote.subject().round();
          sent.add(new Block(round + 1, new BlockId(round, NO_BLOCK), new byte[0]));
        }
        if (!(message instanceof Block)) {
          sent.add(message);
        }
      }
      byte[] body = new Envelope(honest.certificates(), sent, honest.heads()).encode();
      return wire.send(to, request.withBody(body), timeout);
    }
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
      if (!request.path().startsWith(PeerProtocol.CONSENSUS)) {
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
