package org.quorate.lab.drill.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Message;
import org.quorate.consensus.Vote;
import org.quorate.election.ReplicaKeyring;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.sequencer.Envelope;
import org.quorate.replica.sequencer.HeadVote;
import org.quorate.replica.worker.PeerProtocol;
import org.quorate.tlog.Hash;
import org.quorate.tlog.HeadSignature;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.TreeHead;

/**
 * Shows two histories. Odd-numbered peers get the honest one. Even-numbered peers get another block
 * when it leads, the opposite vote when it does not, and signatures on false heads. Half of the
 * readers get a false head, and half of the voters a receipt from a log that nobody else has.
 */
final class Equivocator implements Meddler {
  private final Policy policy;
  private final Hash manifestLeaf;
  private final HeadSigner signer;
  private final RivalBlocks rivals;
  private final Set<String> deceivedPeers;

  Equivocator(Manifest manifest, ReplicaKeyring keys) {
    Definition definition = manifest.definition();
    policy = manifest.policy();
    manifestLeaf = Merkle.leaf(manifest.encode());
    signer = new HeadSigner(policy, keys.numberIn(definition), keys.log(), keys.cosigner());
    rivals = new RivalBlocks(manifest, keys, all -> all.size() > 1 ? all.reversed() : List.of());
    deceivedPeers =
        IntStream.rangeClosed(1, definition.replicas().size())
            .filter(replica -> replica % 2 == 0)
            .mapToObj(replica -> definition.replica(replica).sequencer())
            .collect(Collectors.toUnmodifiableSet());
  }

  @Override
  public CompletableFuture<Response> incoming(Request request, Handler honest) {
    if (ThreadLocalRandom.current().nextBoolean()) {
      return honest.handle(request);
    }
    return switch (request.path()) {
      case "/ballots" -> falseReceipt(request.body()).now();
      case "/checkpoint" ->
          honest
              .handle(request)
              .thenApply(reply -> reply.status() == 200 ? falseCheckpoint(reply.body()) : reply);
      default -> honest.handle(request);
    };
  }

  @Override
  public CompletableFuture<Response> outgoing(
      Endpoint to, Request request, Duration timeout, Network wire) {
    if (!request.path().startsWith(PeerProtocol.CONSENSUS)
        || !deceivedPeers.contains(to.address())) {
      return wire.send(to, request, timeout);
    }
    Envelope honest = Envelope.decode(request.body());
    Envelope other =
        new Envelope(
            honest.certificates(),
            honest.consensus().stream().map(this::contradict).toList(),
            honest.heads().stream()
                .map(h -> new HeadVote(h.size(), sign(falseHead(h.size())).encode(), h.asking()))
                .toList());
    return wire.send(to, request.withBody(other.encode()), timeout);
  }

  private Message contradict(Message honest) {
    return honest instanceof Vote vote && !rivals.proposedIn(vote)
        ? rivals.sign(Vote.Kind.NULLIFY, BlockId.dummy(vote.subject().round()))
        : rivals.replace(honest);
  }

  private Response falseReceipt(byte[] ballot) {
    TreeHead head = new TreeHead(2, Merkle.node(manifestLeaf, Merkle.leaf(ballot)));
    return Response.ok(new Receipt(1, List.of(manifestLeaf), signAlone(head)).encode());
  }

  private Response falseCheckpoint(byte[] certified) {
    return Response.ok(signAlone(falseHead(policy.open(certified).size())).note());
  }

  private static TreeHead falseHead(long size) {
    return new TreeHead(size, Merkle.leaf(("another history of " + size).getBytes(UTF_8)));
  }

  private SignedHead signAlone(TreeHead head) {
    return policy.assemble(head, List.of(sign(head)));
  }

  private HeadSignature sign(TreeHead head) {
    return signer.sign(head, Instant.now().getEpochSecond());
  }
}
